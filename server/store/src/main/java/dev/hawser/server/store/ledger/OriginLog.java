package dev.hawser.server.store.ledger;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The verdicts on one origin's ids, in the order reached. Births mostly rise, so a new id is ruled out at once. */
final class OriginLog {
    private static final int VERDICTS_WORTH_A_DIGEST = 32;

    /** Its own objects, and its entry in the ledger. */
    private static final int HELD_BYTES = 320;

    private final List<Block> sealed = new ArrayList<>();

    /** No part of the state: what {@link #find} returns for the ids that would take long to look up. */
    private @Nullable NavigableMap<Long, List<Verdict>> digests;

    private Block.@Nullable Builder filling;

    /** One for each run of {@link Shelf#BLOCKS} sealed blocks, as far as searches have needed them. */
    private List<Shelf> shelves = List.of();

    private long sealedBytes;
    private long shelfBytes;
    private long vainDecodings;
    private long highestBirth;
    private long heardThrough;

    /** Returns about how much of the heap it takes, or 0 if it is empty. */
    long heldBytes() {
        if (filling == null && sealed.isEmpty()) {
            return 0;
        }
        return HELD_BYTES + shelfBytes + sealedBytes + (filling == null ? 0 : filling.heldBytes());
    }

    void add(Verdict verdict) {
        if (filling == null) {
            filling = new Block.Builder();
        }
        filling.add(verdict);
        List<Verdict> digest = digests == null ? null : digests.get(verdict.birth());
        if (digest != null) {
            digest.add(verdict);
            dropOutdatedDenials(digest);
        }
        highestBirth = Math.max(highestBirth, verdict.birth());
        if (filling.isFull()) {
            addSealed(filling.seal(highestBirth));
            filling = null;
        }
    }

    private void addSealed(Block block) {
        sealed.add(block);
        sealedBytes += block.heldBytes();
    }

    /** Returns the verdicts on an id. Of its minter's denials, and of its adopter's, they have only that of the latest attempt. */
    List<Verdict> find(long birth) {
        if (birth > highestBirth) {
            return List.of();
        }
        List<Verdict> digest = digests == null ? null : digests.get(birth);
        if (digest != null) {
            return digest;
        }
        List<Verdict> found = new ArrayList<>();
        if (filling != null) {
            filling.collect(birth, found);
        }
        for (int i = sealed.size() - 1; i >= 0 && sealed.get(i).highestBirthSoFar >= birth; i--) {
            int shelf = i / Shelf.BLOCKS;
            if (shelf < shelves.size() && shelves.get(shelf).rulesOut(birth)) {
                i = shelf * Shelf.BLOCKS;
            } else if (sealed.get(i).collect(birth, found)) {
                onDecodedInVain(shelf);
            }
        }
        boolean isWorthADigest = found.size() >= VERDICTS_WORTH_A_DIGEST;
        dropOutdatedDenials(found);
        if (isWorthADigest) {
            digests = digests == null ? new TreeMap<>() : digests;
            digests.put(birth, new ArrayList<>(found));
        }
        return found;
    }

    /** Returns how many blocks the searches so far have decoded in vain, which is most of their cost. */
    long vainDecodings() {
        return vainDecodings;
    }

    private void onDecodedInVain(int shelf) {
        vainDecodings++;
        if (shelves.size() < sealed.size() / Shelf.BLOCKS) {
            shelves = Stream.concat(shelves.stream(), Stream.generate(Shelf::new))
                    .limit(sealed.size() / Shelf.BLOCKS)
                    .toList();
        }
        if (shelf < shelves.size()) {
            shelfBytes -= shelves.get(shelf).heldBytes();
            shelves.get(shelf).onDecodedInVain(sealed.subList(shelf * Shelf.BLOCKS, (shelf + 1) * Shelf.BLOCKS));
            shelfBytes += shelves.get(shelf).heldBytes();
        }
    }

    private static void dropOutdatedDenials(List<Verdict> verdicts) {
        if (verdicts.size() > 1) {
            int minters = latestDenied(verdicts, false);
            int adopters = latestDenied(verdicts, true);
            verdicts.removeIf(verdict -> verdict.kind() == Verdict.Kind.DENIED
                    && verdict.attempt() != minters
                    && verdict.attempt() != adopters);
        }
    }

    private static int latestDenied(List<Verdict> verdicts, boolean ofAdopter) {
        int latest = 0;
        for (Verdict verdict : verdicts) {
            if (verdict.kind() == Verdict.Kind.DENIED && verdict.isAdopters() == ofAdopter) {
                latest = Math.max(latest, verdict.attempt());
            }
        }
        return latest;
    }

    void acknowledge(long time) {
        heardThrough = Math.max(heardThrough, time);
    }

    /** Drops the blocks that have served their time, and tells whether none is left. */
    boolean forget(long floor, long longFloor) {
        List<Block> before = List.copyOf(sealed);
        sealed.clear();
        sealedBytes = 0;
        shelves = List.of();
        shelfBytes = 0;
        for (Block block : before) {
            Block rest = restOf(block, floor, longFloor);
            if (rest != null) {
                addSealed(rest);
            }
        }
        boolean forgot = !sealed.equals(before);
        if (filling != null) {
            Block whole = filling.peek(highestBirth);
            Block rest = restOf(whole, floor, longFloor);
            if (!whole.equals(rest)) {
                filling = rest == null ? null : Block.Builder.resume(rest);
                forgot = true;
            }
        }
        if (forgot && digests != null) {
            digests.headMap(floor).clear();
        }
        return sealed.isEmpty() && filling == null;
    }

    /** Returns what must still be kept of a block, or null. The minter cannot know what an adopter has heard. */
    private @Nullable Block restOf(Block block, long floor, long longFloor) {
        if (Math.max(block.highestBirth, block.newestCommit) >= floor) {
            return block;
        } else if (block.newestCommit < longFloor) {
            return null;
        }
        return block.newestCommit <= heardThrough ? block.onlyAdoptersCommits() : block;
    }

    /** Returns the log as pieces that never change, each small enough for a chunk of a checkpoint. */
    List<Piece> freeze(Origin origin) {
        List<Piece> pieces = new ArrayList<>();
        for (int from = 0; from < sealed.size(); from += Piece.MAX_BLOCKS) {
            List<Block> blocks = sealed.subList(from, Math.min(sealed.size(), from + Piece.MAX_BLOCKS));
            pieces.add(new Piece(origin, highestBirth, heardThrough, true, List.copyOf(blocks)));
        }
        if (filling != null) {
            pieces.add(new Piece(origin, highestBirth, heardThrough, false, List.of(filling.peek(highestBirth))));
        }
        return pieces;
    }

    void load(Piece piece) {
        highestBirth = piece.highestBirth();
        heardThrough = piece.heardThrough();
        if (piece.sealed()) {
            piece.blocks().forEach(this::addSealed);
        } else {
            piece.blocks().forEach(block -> filling = Block.Builder.resume(block));
        }
    }

    record Piece(Origin origin, long highestBirth, long heardThrough, boolean sealed, List<Block> blocks) {
        private static final int MAX_BLOCKS = 256;

        void write(ByteWriter out) {
            out.writeVarint(origin.owner()).writeLong(origin.number());
            out.writeVarint(highestBirth)
                    .writeVarint(heardThrough)
                    .writeBoolean(sealed)
                    .writeList(blocks, Block::write);
        }

        static Piece read(ByteReader in) {
            var origin = new Origin(in.readVarint(), in.readLong());
            return new Piece(origin, in.readVarint(), in.readVarint(), in.readBoolean(), in.readList(Block::read));
        }
    }
}
