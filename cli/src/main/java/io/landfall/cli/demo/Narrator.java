package io.landfall.cli.demo;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/// Plays one story at a time, and tells it to the terminal and to the demo's page. Any thread may call.
public final class Narrator {
    /// @param transaction the ID that it is about, or empty
    record Line(String text, String transaction) {}

    record Told(boolean playing, List<Line> lines) {}

    private final Stories stories;
    private final Consumer<String> terminal;
    private volatile boolean playing;
    private final List<Line> lines = new ArrayList<>();

    public Narrator(Stories stories, Consumer<String> terminal) {
        this.stories = stories;
        this.terminal = terminal;
    }

    /// Returns at once, and says false if another story is still playing.
    public synchronized boolean start(Story story) {
        if (playing) {
            return false;
        }
        playing = true;
        lines.clear();
        Thread.startVirtualThread(() -> {
            try {
                stories.play(story, this::say);
            } catch (RuntimeException e) {
                say(new Line("The story was cut short: " + e.getMessage(), ""));
            } finally {
                playing = false;
            }
        });
        return true;
    }

    synchronized Told told() {
        return new Told(playing, List.copyOf(lines));
    }

    private synchronized void say(Line line) {
        lines.add(line);
        terminal.accept(line.text);
    }
}
