package io.landfall.checker.facts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// A directed graph with labelled nodes. It is kept in arrays, because a long history has millions of edges.
public final class Graph {
    private static final int NONE = -1;

    private final List<String> labels = new ArrayList<>();
    /// Each node's edges are a list, linked through `nextEdge`.
    private int[] firstEdge = new int[64];

    private int[] nextEdge = new int[64];
    private int[] target = new int[64];
    private int edges;

    public int addNode(String label) {
        int node = labels.size();
        labels.add(label);
        firstEdge = withRoomFor(node, firstEdge);
        firstEdge[node] = NONE;
        return node;
    }

    public void addEdge(int from, int to) {
        nextEdge = withRoomFor(edges, nextEdge);
        target = withRoomFor(edges, target);
        nextEdge[edges] = firstEdge[from];
        target[edges] = to;
        firstEdge[from] = edges++;
    }

    /// The labels along one cycle, or none if there is no cycle.
    public List<String> findCycle() {
        int start = nodeOnACycle();
        return start == NONE ? List.of() : shortestCycleThrough(start);
    }

    /// A depth-first search, which stops at the first edge that leads back into its own path.
    private int nodeOnACycle() {
        int[] untried = firstEdge.clone();
        boolean[] seen = new boolean[labels.size()];
        boolean[] onPath = new boolean[labels.size()];
        var path = new ArrayDeque<Integer>();
        for (int root = 0; root < labels.size(); root++) {
            if (!seen[root]) {
                path.push(root);
            }
            while (!path.isEmpty()) {
                int node = path.element();
                int edge = untried[node];
                seen[node] = true;
                onPath[node] = edge != NONE;
                if (edge == NONE) {
                    path.pop();
                } else if (onPath[target[edge]]) {
                    return target[edge];
                } else {
                    untried[node] = nextEdge[edge];
                    if (!seen[target[edge]]) {
                        path.push(target[edge]);
                    }
                }
            }
        }
        return NONE;
    }

    private List<String> shortestCycleThrough(int start) {
        int[] reachedFrom = new int[labels.size()];
        Arrays.fill(reachedFrom, NONE);
        var queue = new ArrayDeque<>(List.of(start));
        while (reachedFrom[start] == NONE) {
            int node = queue.remove();
            for (int edge = firstEdge[node]; edge != NONE; edge = nextEdge[edge]) {
                if (reachedFrom[target[edge]] == NONE) {
                    reachedFrom[target[edge]] = node;
                    queue.add(target[edge]);
                }
            }
        }
        var cycle = new ArrayList<>(List.of(labels.get(start)));
        for (int node = reachedFrom[start]; node != start; node = reachedFrom[node]) {
            cycle.add(labels.get(node));
        }
        cycle.add(labels.get(start));
        return cycle.reversed();
    }

    private static int[] withRoomFor(int index, int[] array) {
        return index < array.length ? array : Arrays.copyOf(array, 2 * array.length);
    }
}
