package dev.hawser.server.gateway.hub;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.peers.ClosedTimes;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Wakes one lane, once, when a group has got far enough. A lane that waits for nothing costs the hub no thread hop. */
public final class Alarm {
    /** A time that is never reached. */
    public static final long NEVER = Long.MAX_VALUE;

    private final GroupProgress progress;
    private final Loop loop;
    private final Runnable task;
    private final AtomicReference<@Nullable Predicate<ClosedTimes>> due = new AtomicReference<>();

    Alarm(GroupProgress progress, Loop loop, Runnable task) {
        this.progress = progress;
        this.loop = loop;
        this.task = task;
    }

    /** Replaces the condition, which the hub's thread will test. Only the alarm's own loop may call it. */
    public void setFor(Predicate<ClosedTimes> condition) {
        due.set(condition);
        // The hub may have got there just before it could see the alarm.
        ringIfDue();
    }

    void ringIfDue() {
        Predicate<ClosedTimes> condition = due.get();
        if (condition != null && condition.test(progress.closed()) && due.compareAndSet(condition, null)) {
            loop.execute(task);
        }
    }
}
