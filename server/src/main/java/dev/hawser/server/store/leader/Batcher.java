package dev.hawser.server.store.leader;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.Replica;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.state.Batch;
import dev.hawser.server.store.state.Command;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gathers commands into batches, and keeps one batch in flight. Whatever arrives during one round of replication rides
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

    private final GroupContext context;
    private final Replica replica;
    private final Deque<Item> queued = new ArrayDeque<>();
    private final List<Item> inFlightItems = new ArrayList<>();
    private @Nullable Batch inFlight;
    private long proposedClock;
    private boolean hurried;
    private boolean proposalPosted;
    private boolean lingering;
    private boolean stopped;

    Batcher(GroupContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
    }

    boolean isFull() {
        return queued.size() >= MAX_QUEUED;
    }

    /** Tells whether another batch is already due. */
    boolean isBusy() {
        return hurried;
    }

    void log(Command command, Callback callback) {
        queued.add(new Item(command, callback));
        hurry();
    }

    /** Logs the command with the next batch, but does not start one that a more urgent command would have to wait for. */
    void logSoon(@Nullable Command command, Callback callback) {
        queued.add(new Item(command, callback));
        if (!lingering) {
            lingering = true;
            context.loop().schedule(LINGER_MICROS, () -> {
                lingering = false;
                if (!queued.isEmpty()) {
                    hurry();
                }
            });
        }
    }

    /** Runs the action once a batch proposed after this call is applied, which proves that this replica still led. */
    void afterNextBatch(Runnable action) {
        queued.add(new Item(null, vote -> action.run()));
        hurry();
    }

    /** Makes sure that a batch stamped with the time, or a later one, is on its way. */
    void reach(long time) {
        if (time > proposedClock) {
            context.clock().witness(time);
            hurry();
        }
    }

    /** Returns the attempts that are queued or in flight. */
    List<Command.Validate> admitted() {
        List<Command.Validate> attempts = new ArrayList<>();
        for (Collection<Item> items : List.of(inFlightItems, queued)) {
            for (Item item : items) {
                if (item.command() instanceof Command.Validate validate) {
                    attempts.add(validate);
                }
            }
        }
        return attempts;
    }

    /** Returns the batch that is about to be applied, which spares the leader decoding its own bytes. */
    Batch inFlight() {
        return Objects.requireNonNull(inFlight, "a leader is given a batch that it did not propose");
    }

    void onApplied(List<@Nullable Vote> votes) {
        List<Item> items = List.copyOf(inFlightItems);
        inFlightItems.clear();
        inFlight = null;
        Iterator<@Nullable Vote> nextVote = votes.iterator();
        for (Item item : items) {
            item.callback().onApplied(item.command() == null ? null : nextVote.next());
        }
        if (hurried) {
            hurry();
        }
    }

    void stop() {
        stopped = true;
    }

    private void hurry() {
        hurried = true;
        if (inFlight == null && !proposalPosted) {
            proposalPosted = true;
            context.loop().execute(this::propose);
        }
    }

    private void propose() {
        proposalPosted = false;
        if (stopped) {
            return;
        }
        proposedClock = context.clock().now();
        var batch = new Batch(proposedClock, 0, new ArrayList<>());
        ByteWriter out = Batch.header(batch.clock(), batch.earliestProposal());
        while (!queued.isEmpty() && out.size() < FULL_BATCH_BYTES) {
            Item item = queued.remove();
            inFlightItems.add(item);
            if (item.command() != null) {
                batch.commands().add(item.command());
                item.command().write(out);
            }
        }
        hurried = !queued.isEmpty();
        inFlight = batch;
        replica.propose(out.toArray());
    }
}
