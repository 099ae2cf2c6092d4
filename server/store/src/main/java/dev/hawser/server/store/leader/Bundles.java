package dev.hawser.server.store.leader;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.memory.Size;
import dev.hawser.server.meters.Trace;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.BundledAttempt;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.safety.Decider;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/**
 * The lanes' bundles that wait for a batch. They are not read until then, so a backlog makes no commit dearer.
 *
 * <p>An attempt that meets no turn and plainly passes is committed straight from its bytes, and answered with the rest of its bundle. The
 * leader keeps nothing for it. One that has read something stale is denied from its bytes too, as a backlog makes many such. Any other is decoded, and treated as if it had just arrived alone.
 */
final class Bundles {

    /** The attempts in a bundle are small, and gateways have limited each identity's, so all of them are one holder of memory. */
    private static final String HOLDER = "bundles";

    private static final int PREFETCHED_ATTEMPTS = 512;
    private static final int USUAL_ATTEMPT_BYTES = 512;
    private static final int CACHE_LINE_BYTES = 64;

    /** What bundles need of the rest of their leader. */
    interface Host {
        /** Tells whether nothing that the bundle's attempts have in common stands in their way. */
        boolean admits(ToGroup.Bundle bundle);

        /** Tells whether a plain attempt may be decided without a closer look at turns and moves. */
        boolean admits(PlainAttempts attempts, int attempt);

        /** Takes an attempt that needs a closer look. */
        void onUnbundled(Mailbox lane, ToGroup.Validate message);

        /** Takes the final no to an attempt that has read something stale. */
        void onLost(Mailbox lane, AttemptId attempt, Author author, Vote.No no);

        /** Hears of commits in the batch that is being cut, as {@code ToLane.Commits} has them. The result runs when that has been applied. */
        Runnable onForeseen(Mailbox lane, Slice commits);
    }

    private final GroupContext context;
    private final Crowding crowding;
    private final Deque<Waiting> queue = new ArrayDeque<>();
    private final PlainAttempts table;
    private final ByteWriter commits = new ByteWriter();
    private int size;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private long prefetchedSum;

    Bundles(GroupContext context, Crowding crowding) {
        this.context = context;
        this.crowding = crowding;
        table = new PlainAttempts(context.group());
    }

    /** Returns how many attempts wait. */
    int size() {
        return size;
    }

    /** Takes a bundle, if there is room. Otherwise its lane repeats the attempts. */
    boolean tryAdd(Mailbox lane, ToGroup.Bundle bundle, Host host) {
        boolean hasRoom = size < context.sizeOf(Size.BUNDLED_ATTEMPTS)
                && context.memory().tryTakeAdmitted(HOLDER, bundle.attempts().length());
        if (hasRoom) {
            queue.add(new Waiting(lane, bundle, host));
            size += bundle.count();
        }
        return hasRoom;
    }

    void releaseMemory() {
        queue.forEach(Waiting::release);
    }

    /** Decides the oldest attempts, up to so many. Some go even into a full batch, or large commits could keep them out for ever. */
    void decide(Batcher.Cut cut, int most) {
        prefetchBytes(most);
        for (int left = most; left > 0 && (left == most || !cut.isFull()); table.clear()) {
            for (Iterator<Waiting> next = queue.iterator(); table.size() < left && !table.isFull(); ) {
                next.next().fillTable(left);
            }
            left -= table.size();
            size -= table.size();
            cut.draft().prefetch(table);
            for (int row = 0; row < table.size(); ) {
                Waiting oldest = queue.element();
                row = oldest.decide(cut, row);
                if (oldest.unread == 0) {
                    queue.remove().release();
                }
            }
        }
    }

    /** Another core has written the bytes. In so short a loop, the waits for them overlap. */
    private void prefetchBytes(int most) {
        long sum = 0;
        int left = Math.min(most, PREFETCHED_ATTEMPTS);
        for (Iterator<Waiting> next = queue.iterator(); left > 0; ) {
            Waiting waiting = next.next();
            Slice bytes = waiting.bundle.attempts();
            int end = Math.min(bytes.offset() + bytes.length(), waiting.position + left * USUAL_ATTEMPT_BYTES);
            for (int position = waiting.position; position < end; position += CACHE_LINE_BYTES) {
                sum += bytes.array()[position];
            }
            left -= waiting.unread;
        }
        prefetchedSum += sum;
    }

    private void noteCommit(int row, long time) {
        commits.writeRaw(table.array(row), table.idStart(row), table.attemptIdEnd(row) - table.idStart(row))
                .writeLong(time);
    }

    private final class Waiting {
        private final Mailbox lane;
        private final ToGroup.Bundle bundle;
        private final Host host;
        private final long arrivedAtMicros = context.nowMicros();
        private int position;
        private int unread;

        /** Its attempts in the table end before this row. */
        private int endRow;

        Waiting(Mailbox lane, ToGroup.Bundle bundle, Host host) {
            this.lane = lane;
            this.bundle = bundle;
            this.host = host;
            position = bundle.attempts().offset();
            unread = bundle.count();
        }

        void fillTable(int mostRows) {
            for (; unread > 0 && table.size() < mostRows && !table.isFull(); unread--) {
                position = table.add(bundle.attempts().array(), position);
            }
            endRow = table.size();
        }

        /** Decides its attempts in the table, and returns the row after them. */
        int decide(Batcher.Cut cut, int firstRow) {
            boolean isAdmitted = host.admits(bundle);
            int traced = 0;
            for (int row = firstRow; row < endRow; row++) {
                crowding.onAttempt(lane.server(), table.origin(row));
                boolean isPlain = isAdmitted && table.isPlain(row);
                long time = isPlain && host.admits(table, row) ? cut.draft().tryCommit(table, row) : 0;
                Decider.Loss loss = isPlain && time == 0 ? cut.draft().tryDeny(table, row) : null;
                if (time > 0) {
                    noteCommit(row, time);
                    traced += Trace.follows(table.origin(row), table.birth(row)) ? 1 : 0;
                } else if (loss != null) {
                    answer(cut, table.id(row), table.author(row), loss);
                } else {
                    // With an earlier rank it could spoil a turn that was granted while it waited here.
                    BundledAttempt ranked =
                            table.decode(row).rankedAt(context.clock().now());
                    host.onUnbundled(lane, bundle.alone(ranked, context.group()));
                    cut.takeNewlyQueued();
                }
            }
            if (commits.size() > 0) {
                answerAfter(cut, Slice.of(commits.takeArray()), traced);
            }
            return endRow;
        }

        private void answer(Batcher.Cut cut, AttemptId id, Author author, Decider.Loss loss) {
            if (loss.isFinal()) {
                host.onLost(lane, id, author, loss.vote());
            } else {
                cut.whenApplied(unused -> host.onLost(lane, id, author, loss.vote()));
            }
        }

        private void answerAfter(Batcher.Cut cut, Slice answer, int traced) {
            long cutAtMicros = cut.startMicros();
            Runnable onCommitted = host.onForeseen(lane, answer);
            cut.whenApplied(unused -> {
                onCommitted.run();
                for (int i = 0; i < traced; i++) {
                    context.trace().time(Trace.Stage.LEADER_BATCH, cutAtMicros - arrivedAtMicros);
                    context.trace().time(Trace.Stage.LEADER_LOG, context.nowMicros() - cutAtMicros);
                }
            });
        }

        void release() {
            context.memory().giveBack(HOLDER, bundle.attempts().length());
        }
    }
}
