package dev.hawser.audit.fault;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Recorder;
import java.io.PrintWriter;

/** Notes faults in the record, and tells whoever is watching the run. */
public final class Diary {
    private final Recorder recorder;
    private final PrintWriter out;
    private final long startNanos = System.nanoTime();

    public Diary(Recorder recorder, PrintWriter out) {
        this.recorder = recorder;
        this.out = out;
    }

    public void say(String text) {
        out.printf("%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, text);
        out.flush();
    }

    /** Records that a condition holds for as long as the action takes. */
    public void during(Condition condition, String target, Runnable action) {
        say(condition + " " + target);
        long fromNanos = System.nanoTime();
        try {
            action.run();
        } finally {
            recorder.add(new Event.Span(condition, target, fromNanos, System.nanoTime()));
        }
    }

    void add(Event event) {
        recorder.add(event);
    }
}
