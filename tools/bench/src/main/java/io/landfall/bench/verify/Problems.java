package io.landfall.bench.verify;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/// Counts problems, and keeps the first few. Any thread may add one.
public final class Problems {
    private static final int KEPT = 20;

    private final List<String> examples = new ArrayList<>();
    private long count;

    public void add(String problem) {
        add(problem, 1);
    }

    /// One problem that touches so many answers.
    public synchronized void add(String problem, long answers) {
        count += answers;
        if (examples.size() < KEPT) {
            examples.add(problem);
        }
    }

    public synchronized long count() {
        return count;
    }

    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }

    public synchronized void write(DataOutput out) throws IOException {
        out.writeLong(count);
        out.writeInt(examples.size());
        for (String example : examples) {
            out.writeUTF(example.substring(0, Math.min(example.length(), 2000)));
        }
    }

    public synchronized void addFrom(DataInput in) throws IOException {
        long total = count + in.readLong();
        for (int left = in.readInt(); left > 0; left--) {
            add(in.readUTF());
        }
        count = total;
    }
}
