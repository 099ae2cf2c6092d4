package dev.hawser.server.store.leader;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.replication.Replica;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.state.Batch;
import dev.hawser.server.store.state.Command;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers commands into batches, and as a rule keeps one in flight. Whatever arrives during one round of replication rides
 * in the next, so batches grow with the load and no timer is on the path of a commit.
 */
final class Batcher {
    private static final int FULL_BATCH_BYTES = 1 << 20;
    private static final int MAX_QUEUED = 50_000;

    /** How long something that is in no hurry waits for a batch that would go anyway. */
    private static final long LINGER_MICROS = Micros.ofMillis(2);

    /** Hears that a command has been applied. */
    interface Callback {
        void onApplied(@Nullable Vote vote);
    }

    /** A command, or with none, only the wish to hear when a later batch has been applied. */
    private record Item(@Nullable Command command, Callback callback) {}

    /** A batch that has been proposed. */
    private record Flight(Batch batch, List<Item> items, long proposedAtMicros) {}

    /** A commit that is decided, at a time that the stamps have not reached. */
    private record Due(long time, Item item) {}

    private final GroupContext context;
    private final Replica replica;
    private final Stamps stamps;
    private final PriorityQueue<Due> early = new PriorityQueue<>(Comparator.comparingLong(Due::time));
    private final Deque<Item> queued = new ArrayDeque<>();
    private final Deque<Flight> inFlight = new ArrayDeque<>();
    private final ByteWriter out = new ByteWriter();
    private long leastStamp;
    private long proposedClock;
    private long wantedClock;
    private long lastRoundMicros;
    private boolean catchUpScheduled;
    private boolean hurried;
    private boolean overtaking;

    private boolean proposalPosted;
    private Timer linger = () -> {};
    private long lingerUntilMicros = Long.MAX_VALUE;
    private boolean stopped;

    Batcher(GroupContext context, Replica replica, Stamps stamps) {
        this.stamps = stamps;
        this.context = context;
        this.replica = replica;
    }

    /** Proposes the first batch, with at least this stamp. It waits for the clock, which it would else pull forward. */
    void start(long firstStamp) {
        proposalPosted = true;
        context.loop().schedule(Math.max(0, firstStamp - context.clock().now()), () -> {
            leastStamp = Math.max(leastStamp, firstStamp);
            propose();
        });
    }

    boolean isFull() {
        return queued.size() >= MAX_QUEUED;
    }

    /** Returns how long the latest batch took from being proposed to being applied. */
    long lastRoundMicros() {
        return lastRoundMicros;
    }

    /** Tells whether another batch is already due. */
    boolean isBusy() {
        return hurried;
    }

    void log(Command command, Callback callback) {
        queued.add(new Item(command, callback));
        hurry();
    }

    /** Logs a command that others queue behind, without waiting for the batch in flight. */
    void logAtOnce(Command command, Callback callback) {
        overtaking = true;
        log(command, callback);
    }

    /** Logs a commit once the stamps reach its time. Sooner would drag them forward. */
    void logAt(long time, Command command, Callback callback) {
        noteComing(time);
        if (isEarlyFor(time)) {
            early.add(new Due(time, new Item(command, callback)));
            catchUp();
        } else {
            log(command, callback);
        }
    }

    boolean isEarlyFor(long time) {
        return stamp() < time;
    }

    /** Logs the command with the next batch, but does not start one that a more urgent command would have to wait for. */
    void logSoon(@Nullable Command command, Callback callback) {
        logWithin(LINGER_MICROS, command, callback);
    }

    /** Logs the command with the next batch, and starts one only if none has gone in so long. */
    void logWithin(long micros, @Nullable Command command, Callback callback) {
        queued.add(new Item(command, callback));
        long untilMicros = context.nowMicros() + micros;
        if (untilMicros < lingerUntilMicros) {
            linger.cancel();
            linger = context.loop().schedule(micros, this::hurry);
            lingerUntilMicros = untilMicros;
        }
    }

    /** Runs the action once a batch proposed after this call is applied, which proves that this replica still led. */
    void afterNextBatch(Runnable action) {
        queued.add(new Item(null, vote -> action.run()));
        hurry();
    }

    /** Makes sure that a batch stamped with the time, or a later one, is on its way. */
    void reach(long time) {
        noteComing(time);
        wantedClock = Math.max(wantedClock, time);
        catchUp();
    }

    /** Returns the attempts that are queued or in flight. */
    List<Command.Validate> admitted() {
        List<Command.Validate> attempts = new ArrayList<>();
        Consumer<Item> collect = item -> {
            if (item.command() instanceof Command.Validate validate) {
                attempts.add(validate);
            }
        };
        inFlight.forEach(flight -> flight.items().forEach(collect));
        queued.forEach(collect);
        return attempts;
    }

    /** Returns a time that no batch which is yet to be applied is stamped below. */
    long nextStamp() {
        return inFlight.isEmpty() ? stamp() : inFlight.element().batch().clock();
    }

    /** Returns the batch that is about to be applied, which spares the leader decoding its own bytes. */
    Batch inFlight() {
        return Objects.requireNonNull(inFlight.peek(), "a leader is given a batch that it did not propose")
                .batch();
    }

    /**
     * Lands the oldest flight, and tells its commands their votes.
     *
     * @param feed runs in between: the landing lets it pledge more, and votes should travel behind it
     */
    void onApplied(List<@Nullable Vote> votes, Runnable feed) {
        Flight flight = inFlight.remove();
        feed.run();
        lastRoundMicros = context.nowMicros() - flight.proposedAtMicros();
        stamps.onRound(lastRoundMicros);
        Iterator<@Nullable Vote> nextVote = votes.iterator();
        for (Item item : flight.items()) {
            item.callback().onApplied(item.command() == null ? null : nextVote.next());
        }
        if (hurried) {
            hurry();
        }
    }

    void stop() {
        stopped = true;
    }

    /** Starts a batch if its stamp would reach a time that something waits for, or else looks again when it would. */
    private void catchUp() {
        long due = wantedClock > proposedClock ? wantedClock : Long.MAX_VALUE;
        if (!early.isEmpty()) {
            due = Math.min(due, early.element().time());
        }
        if (due == Long.MAX_VALUE) {
            return;
        }
        long waitMicros = due - stamp();
        if (waitMicros <= 0) {
            hurry();
        } else if (!catchUpScheduled) {
            catchUpScheduled = true;
            context.loop().schedule(Math.min(waitMicros, LINGER_MICROS), () -> {
                catchUpScheduled = false;
                if (!stopped) {
                    catchUp();
                }
            });
        }
    }

    /** Keeps the wait for a time short however far behind this clock is, yet lets no proposal pull the clock along. */
    private void noteComing(long time) {
        context.clock().witness(time - Stamps.MAX_HEADROOM_MICROS);
    }

    /** Never falls, as {@link Pledges} rest on it. */
    private long stamp() {
        leastStamp = Math.max(leastStamp, stamps.stamp());
        return leastStamp;
    }

    private void hurry() {
        hurried = true;
        if (inFlight.size() <= (overtaking ? 1 : 0) && !proposalPosted) {
            proposalPosted = true;
            context.loop().execute(this::propose);
        }
    }

    private void propose() {
        proposalPosted = false;
        if (stopped) {
            return;
        }
        // Left running, it would cut short the wait of whatever lingers next.
        linger.cancel();
        lingerUntilMicros = Long.MAX_VALUE;
        proposedClock = stamp();
        while (!early.isEmpty() && early.element().time() <= proposedClock) {
            queued.add(early.remove().item());
        }
        var batch = new Batch(proposedClock, stamps.proposal(), new ArrayList<>());
        List<Item> items = new ArrayList<>();
        Batch.header(batch.clock(), batch.earliestProposal(), out);
        while (!queued.isEmpty() && out.size() < FULL_BATCH_BYTES) {
            Item item = queued.remove();
            items.add(item);
            if (item.command() != null) {
                batch.commands().add(item.command());
                item.command().write(out);
            }
        }
        hurried = !queued.isEmpty();
        inFlight.add(new Flight(batch, items, context.nowMicros()));
        replica.propose(out.takeArray());
        overtaking = false;
        catchUp();
    }
}
