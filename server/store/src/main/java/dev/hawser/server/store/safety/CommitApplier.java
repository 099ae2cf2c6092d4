package dev.hawser.server.store.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.log.CommitCursor;
import dev.hawser.server.store.log.FeedStep;
import java.util.Arrays;

/** Applies {@link Command.Committed}s from their bytes. They are nearly all of a log, so the usual one makes no object. */
final class CommitApplier {
    /** So many wait for their origins' memory together. */
    private static final int AT_ONCE = 32;

    private static final int USUAL_COMMIT_BYTES = 256;
    private static final int CACHE_LINE_BYTES = 64;

    private final GroupState state;
    private final CommitCursor[] commits = new CommitCursor[AT_ONCE];
    private final long[] origins = new long[AT_ONCE];
    private final ByteReader part = new ByteReader(Fields.NONE);

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private int prefetchedSum;

    CommitApplier(GroupState state) {
        this.state = state;
        Arrays.setAll(commits, unused -> new CommitCursor());
    }

    /** Applies the commits up to the next other effect, adds their entries to the feed, and returns their number. */
    int applyRun(ByteReader in, ByteWriter feed) {
        int start = in.position();
        int total = 0;
        while (CommitCursor.isNextIn(in)) {
            prefetchBytes(in);
            int count = 0;
            while (count < AT_ONCE && commits[count].tryRead(in)) {
                count++;
            }
            for (int i = 0; i < count; i++) {
                origins[i] = commits[i].origin();
            }
            state.ledger.prefetchToRecord(origins, count);
            for (int i = 0; i < count; i++) {
                apply(commits[i], in.array(), feed);
            }
            total += count;
        }
        if (total > 0) {
            state.objects.commit(new Slice(in.array(), start, in.position() - start));
            part.startOn(Fields.NONE, 0, 0);
        }
        return total;
    }

    /** The batch has left the cache during its round. In so short a loop, the waits for its bytes overlap. */
    private void prefetchBytes(ByteReader in) {
        byte[] batch = in.array();
        int end = in.position() + Math.min(in.remaining(), AT_ONCE * USUAL_COMMIT_BYTES);
        int sum = 0;
        for (int position = in.position(); position < end; position += CACHE_LINE_BYTES) {
            sum += batch[position];
        }
        prefetchedSum += sum;
    }

    private void apply(CommitCursor commit, byte[] batch, ByteWriter feed) {
        invariant(commit.time() > state.last, "a commit at %s lies within the last time %s", commit.time(), state.last);
        state.last = commit.time();
        for (part.startOn(batch, commit.entriesStart(), commit.end()); part.hasMore(); part.skipBytes()) {
            state.objects.createIfAbsent(part.readInt());
            LogEntry.readTime(part);
        }
        // A step that is past the limit will be dropped, so the rest of it need not be built.
        if (feed.size() <= FeedStep.MAX_BYTES) {
            feed.writeRaw(batch, commit.entriesStart(), commit.end() - commit.entriesStart());
        }
        part.startOn(batch, commit.acknowledgementStart(), commit.end());
        if (!state.ledger.tryRecordUsual(commit, part)) {
            part.startOn(batch, commit.start(), commit.end());
            var decoded = (Command.Committed) Command.read(part);
            state.notePartners(decoded.groups());
            state.recordCommit(decoded.attempt(), decoded.acknowledgement(), decoded.time(), decoded.groups());
        }
    }
}
