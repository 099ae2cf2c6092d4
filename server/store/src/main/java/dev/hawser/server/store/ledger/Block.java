package dev.hawser.server.store.ledger;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Some verdicts of one origin, encoded. Each is the difference from the previous birth, the attempt and kind in one
 * number, and then the commit's distance from its birth, or the denial's reason. Then comes the attempt's digest.
 * A commit across groups has a kind of its own here, and ends with the list of its groups.
 *
 * <p>Its verdicts never change, so any thread may write it out. Only the group's own may search it.
 */
final class Block {
    private static final Verdict.Kind[] KINDS = Verdict.Kind.values();
    private static final int COMMITTED_ACROSS_GROUPS = KINDS.length;
    private static final int KIND_CODES = KINDS.length + 1;

    private final Slice data;
    private final long lowestBirth;
    final long highestBirth;

    /** The highest commit time in the block, or 0. */
    final long newestCommit;

    /** The highest birth in this block or an earlier one, which lets a search stop early. */
    final long highestBirthSoFar;

    /** Made by the first search. The blocks of an origin whose ids come in order are never searched, and need none. */
    private @Nullable BirthFilter filter;

    /** Only spares the work of finding that out again. */
    private boolean holdsOnlyAdoptersCommits;

    private Block(Slice data, long lowestBirth, long highestBirth, long newestCommit, long highestBirthSoFar) {
        this.data = data;
        this.lowestBirth = lowestBirth;
        this.highestBirth = highestBirth;
        this.newestCommit = newestCommit;
        this.highestBirthSoFar = highestBirthSoFar;
    }

    /** Returns at most about how much of the heap it takes when sealed, with its filter. */
    int heldBytes() {
        return Math.max(Builder.FULL_BYTES, data.length()) + BirthFilter.BYTES + 128;
    }

    /** Adds the verdicts on the birth, and tells whether the block was decoded in vain. */
    boolean collect(long birth, List<Verdict> found) {
        if (birth < lowestBirth || birth > highestBirth) {
            return false;
        }
        if (filter == null) {
            filter = filterOf(data);
        }
        if (filter.rulesOut(birth)) {
            return false;
        }
        int before = found.size();
        decode(data, birth, found);
        return found.size() == before;
    }

    void forEachVerdict(Consumer<Verdict> action) {
        decode(data, birth -> true, action);
    }

    void forEachBirth(LongConsumer action) {
        forEachBirth(data, action);
    }

    /** Returns a block of just the commits that adopters made, or null if there are none. */
    @Nullable
    Block onlyAdoptersCommits() {
        if (holdsOnlyAdoptersCommits) {
            return this;
        }
        var kept = new Builder();
        decode(data, birth -> true, verdict -> {
            if (verdict.isAdoptersCommit()) {
                kept.add(verdict);
            }
        });
        if (kept.out.size() == 0) {
            return null;
        }
        Block rest = kept.seal(highestBirthSoFar);
        rest.holdsOnlyAdoptersCommits = true;
        return rest;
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

    private static void decode(Slice data, long birth, List<Verdict> found) {
        decode(data, other -> other == birth, found::add);
    }

    private static void decode(Slice data, LongPredicate isWanted, Consumer<Verdict> found) {
        long birth = 0;
        for (ByteReader in = data.reader(); in.hasMore(); ) {
            birth += in.readSigned();
            long header = in.readVarint();
            long detail = in.readSigned();
            int digest = in.readFixed32();
            if (!isWanted.test(birth)) {
                skipGroups(header, in);
                continue;
            }
            int attempt = (int) (header / KIND_CODES);
            Verdict.Kind kind = hasGroups(header) ? Verdict.Kind.COMMITTED : KINDS[(int) (header % KIND_CODES)];
            List<Integer> groups = hasGroups(header) ? in.readList(ByteReader::readInt) : List.of();
            found.accept(new Verdict(
                    kind, birth, attempt, kind == Verdict.Kind.COMMITTED ? birth + detail : detail, digest, groups));
        }
    }

    private static boolean hasGroups(long header) {
        return header % KIND_CODES == COMMITTED_ACROSS_GROUPS;
    }

    private static void skipGroups(long header, ByteReader in) {
        for (int left = hasGroups(header) ? in.readInt() : 0; left > 0; left--) {
            in.readInt();
        }
    }

    private static BirthFilter filterOf(Slice data) {
        var filter = new BirthFilter();
        forEachBirth(data, filter::add);
        return filter;
    }

    private static void forEachBirth(Slice data, LongConsumer action) {
        long birth = 0;
        for (ByteReader in = data.reader(); in.hasMore(); ) {
            birth += in.readSigned();
            long header = in.readVarint();
            in.readSigned();
            in.readFixed32();
            skipGroups(header, in);
            action.accept(birth);
        }
    }

    /** A block that is still being filled. */
    static final class Builder {
        private static final int FULL_BYTES = 1024;

        /** Fewer are decoded as quickly as a filter is asked, and most origins never have more. */
        private static final int BYTES_WORTH_A_FILTER = 64;

        private final ByteWriter out = new ByteWriter(16);
        private long previousBirth;
        private long lowestBirth = Long.MAX_VALUE;
        private long highestBirth;
        private long newestCommit;
        private @Nullable BirthFilter filter;

        /** Carries on filling a block from a checkpoint, so that all replicas cut their blocks alike. */
        static Builder resume(Block block) {
            var builder = new Builder();
            builder.out.writeRaw(block.data.array(), block.data.offset(), block.data.length());
            block.forEachBirth(birth -> builder.previousBirth = birth);
            builder.lowestBirth = block.lowestBirth;
            builder.highestBirth = block.highestBirth;
            builder.newestCommit = block.newestCommit;
            return builder;
        }

        void add(Verdict verdict) {
            boolean committed = verdict.kind() == Verdict.Kind.COMMITTED;
            out.writeSigned(verdict.birth() - previousBirth);
            int code = verdict.groups().isEmpty() ? verdict.kind().ordinal() : COMMITTED_ACROSS_GROUPS;
            out.writeVarint((long) verdict.attempt() * KIND_CODES + code);
            out.writeSigned(committed ? verdict.detail() - verdict.birth() : verdict.detail());
            out.writeFixed32(verdict.digest());
            if (code == COMMITTED_ACROSS_GROUPS) {
                out.writeInts(verdict.groups());
            }
            previousBirth = verdict.birth();
            lowestBirth = Math.min(lowestBirth, verdict.birth());
            highestBirth = Math.max(highestBirth, verdict.birth());
            if (committed) {
                newestCommit = Math.max(newestCommit, verdict.detail());
            }
            if (filter != null) {
                filter.add(verdict.birth());
            }
        }

        void collect(long birth, List<Verdict> found) {
            if (filter == null && out.size() >= BYTES_WORTH_A_FILTER) {
                filter = filterOf(out.toSlice());
            }
            if (filter == null || !filter.rulesOut(birth)) {
                decode(out.toSlice(), birth, found);
            }
        }

        /** Its array doubles as it grows. */
        long heldBytes() {
            return 2L * out.size() + (out.size() >= BYTES_WORTH_A_FILTER ? BirthFilter.BYTES : 0);
        }

        boolean isFull() {
            return out.size() >= FULL_BYTES;
        }

        /** Returns the verdicts so far, without copying them. */
        Block peek(long highestBirthSoFar) {
            return new Block(out.toSlice(), lowestBirth, highestBirth, newestCommit, highestBirthSoFar);
        }

        Block seal(long highestBirthSoFar) {
            var block = new Block(Slice.of(out.toArray()), lowestBirth, highestBirth, newestCommit, highestBirthSoFar);
            block.filter = filter;
            return block;
        }
    }
}
