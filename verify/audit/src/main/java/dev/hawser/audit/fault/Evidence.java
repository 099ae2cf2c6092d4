package dev.hawser.audit.fault;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Recorder;
import dev.hawser.rig.Diary;

/** Puts the faults, and what was seen of the servers, into the record for the judge. It tells the diary too. */
public final class Evidence {
    private final Recorder recorder;
    private final Diary diary;

    public Evidence(Recorder recorder, Diary diary) {
        this.recorder = recorder;
        this.diary = diary;
    }

    public void say(String text) {
        diary.note(text);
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
