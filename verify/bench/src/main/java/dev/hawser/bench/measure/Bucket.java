package dev.hawser.bench.measure;

import java.util.concurrent.atomic.AtomicLong;

/** What became of one class of transactions, or of those of one second. Any thread may use it. */
public final class Bucket {
    public final Latencies confirm = new Latencies();
    public final Latencies visible = new Latencies();
    public final Latencies durable = new Latencies();
    /** From the last run of a body that lost at first until it is durable: how long a writer's turn lasts. */
    public final Latencies turn = new Latencies();

    public final AtomicLong commits = new AtomicLong();
    public final AtomicLong attempts = new AtomicLong();
    public final AtomicLong unfinished = new AtomicLong();

    void add(Bucket other) {
        confirm.add(other.confirm);
        visible.add(other.visible);
        durable.add(other.durable);
        turn.add(other.turn);
        commits.addAndGet(other.commits.get());
        attempts.addAndGet(other.attempts.get());
        unfinished.addAndGet(other.unfinished.get());
    }
}
