package dev.hawser.server.store.ledger;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import java.util.List;

/**
 * Some verdicts of one origin, encoded. Each is the difference from the previous birth, the attempt and kind in one
 * number, and then the commit's distance from its birth, or the denial's reason.
 *
 * @param newestCommit the highest commit time in the block, or 0
 * @param highestBirthSoFar the highest birth in this block or an earlier one, which lets a search stop early
 */
record Block(Slice data, long lowestBirth, long highestBirth, long newestCommit, long highestBirthSoFar) {
    private static final Verdict.Kind[] KINDS = Verdict.Kind.values();

    void collect(long birth, List<Verdict> found) {
        if (birth < lowestBirth || birth > highestBirth) {
            return;
        }
        long current = 0;
        for (ByteReader in = data.reader(); in.hasMore(); ) {
            current += in.readSigned();
            long header = in.readVarint();
            long detail = in.readSigned();
            if (current == birth) {
                Verdict.Kind kind = KINDS[(int) (header % KINDS.length)];
                int attempt = (int) (header / KINDS.length);
                found.add(new Verdict(kind, birth, attempt, kind == Verdict.Kind.COMMITTED ? birth + detail : detail));
            }
        }
    }

    void write(ByteWriter out) {
        out.writeSlice(data);
        out.writeVarint(lowestBirth)
                .writeVarint(highestBirth)
                .writeVarint(newestCommit)
                .writeVarint(highestBirthSoFar);
    }

    static Block read(ByteReader in) {
        return new Block(Slice.of(in.readBytes()), in.readVarint(), in.readVarint(), in.readVarint(), in.readVarint());
    }

    /** A block that is still being filled. */
    static final class Builder {
        private static final int FULL_BYTES = 1024;

        private final ByteWriter out = new ByteWriter(16);
        private long previousBirth;
        private long lowestBirth = Long.MAX_VALUE;
        private long highestBirth;
        private long newestCommit;

        /** Carries on filling a block from a checkpoint, so that all replicas cut their blocks alike. */
        static Builder resume(Block block) {
            var builder = new Builder();
            builder.out.writeRaw(block.data.array(), block.data.offset(), block.data.length());
            for (ByteReader in = block.data.reader(); in.hasMore(); in.readVarint(), in.readSigned()) {
                builder.previousBirth += in.readSigned();
            }
            builder.lowestBirth = block.lowestBirth;
            builder.highestBirth = block.highestBirth;
            builder.newestCommit = block.newestCommit;
            return builder;
        }

        void add(Verdict verdict) {
            boolean committed = verdict.kind() == Verdict.Kind.COMMITTED;
            out.writeSigned(verdict.birth() - previousBirth);
            out.writeVarint(
                    (long) verdict.attempt() * KINDS.length + verdict.kind().ordinal());
            out.writeSigned(committed ? verdict.detail() - verdict.birth() : verdict.detail());
            previousBirth = verdict.birth();
            lowestBirth = Math.min(lowestBirth, verdict.birth());
            highestBirth = Math.max(highestBirth, verdict.birth());
            if (committed) {
                newestCommit = Math.max(newestCommit, verdict.detail());
            }
        }

        boolean isFull() {
            return out.size() >= FULL_BYTES;
        }

        /** Returns the verdicts so far, without copying them. */
        Block peek(long highestBirthSoFar) {
            return new Block(out.toSlice(), lowestBirth, highestBirth, newestCommit, highestBirthSoFar);
        }

        Block seal(long highestBirthSoFar) {
            return new Block(Slice.of(out.toArray()), lowestBirth, highestBirth, newestCommit, highestBirthSoFar);
        }
    }
}
