package dev.hawser.server.store.safety;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.StateMachine;
import dev.hawser.server.directory.Indexes;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.peers.Eras;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.shares.ShareImage;
import dev.hawser.server.shares.ShareObjects;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A group's state, frozen, as chunks that each start with their kind: one header, whether it is read-only, then the prepared attempts, the ledger,
 * the shares and their moves, and the groups that were merged into it. Freezing copies no objects, so it does not stall commits.
 */
public final class GroupCheckpoint implements StateMachine.Checkpoint {
    private static final int VERSION = 2;

    private enum Kind {
        HEADER,
        PREPARED,
        LEDGER,
        SHARE,
        PLACE,
        SHARE_IN_TRANSIT,
        READ_ONLY,
        LIBRARY_IDS,
        FINAL,
        RETIRED_GROUP,
        ARRIVING_GROUP,
        HISTORY,
        RETURNED,
        UNIQUE_INDEXES
    }

    private interface Chunks {
        /** Adds the next chunk to what is in the writer, and tells whether there was one. */
        boolean writeNext(ByteWriter out);
    }

    private record Source(byte[] prefix, Chunks chunks) {}

    private final Deque<Source> sources = new ArrayDeque<>();

    /** One writer serves all chunks. Growing a new one for each made garbage of six times the checkpoint's size. */
    private final ByteWriter room = new ByteWriter();

    private byte[] prefix = {};
    private Chunks chunks = out -> false;

    public GroupCheckpoint(GroupState state, int chunkBytes) {
        addAllButShares(state, chunkBytes);
        state.shares().forEach((id, share) -> add(prefix(Kind.SHARE).writeVarint(id), share.beginImage(), chunkBytes));
        state.moves.inTransit.forEach(
                (id, share) -> add(prefix(Kind.SHARE_IN_TRANSIT).writeVarint(id), share.beginImage(), chunkBytes));
        List<byte[]> places = new ArrayList<>();
        state.moves.places.forEach((id, place) -> places.add(encode(out -> place.write(out.writeVarint(id)))));
        add(prefix(Kind.PLACE), places.iterator());
        state.retiredGroups.whole.forEach(
                (group, its) -> nest(prefix(Kind.RETIRED_GROUP).writeVarint(group), its, chunkBytes));
        state.retiredGroups.arriving.forEach(
                (group, its) -> nest(prefix(Kind.ARRIVING_GROUP).writeVarint(group), its, chunkBytes));
    }

    private GroupCheckpoint() {}

    /** Freezes what the survivor of a merge must keep of a group. */
    public static GroupCheckpoint withoutShares(GroupState state, int chunkBytes) {
        var checkpoint = new GroupCheckpoint();
        checkpoint.addAllButShares(state, chunkBytes);
        return checkpoint;
    }

    private void nest(ByteWriter start, GroupState other, int chunkBytes) {
        byte[] outer = start.toArray();
        for (Source source : withoutShares(other, chunkBytes).sources) {
            sources.add(new Source(encode(out -> out.writeRaw(outer).writeRaw(source.prefix())), source.chunks()));
        }
    }

    private void addAllButShares(GroupState state, int chunkBytes) {
        var header = new ByteWriter()
                .writeVarint(VERSION)
                .writeVarint(state.index)
                .writeVarint(state.last)
                .writeVarint(state.highestPartner)
                .writeVarint(state.deletionVersion);
        state.pastForces.write(header);
        header.writeVarint(state.expectedGroups);
        state.deleted.write(header);
        state.eras.write(header);
        state.ages.write(header);
        header.writeVarint(state.storeSetVersion).writeVarint(state.term).writeVarint(state.batchNumber);
        add(prefix(Kind.HEADER), List.of(header.toArray()).iterator());
        add(
                prefix(Kind.UNIQUE_INDEXES),
                List.of(encode(state.uniqueIndexes::write)).iterator());
        add(prefix(Kind.READ_ONLY), List.of(encode(state.readOnly::write)).iterator());
        add(
                prefix(Kind.HISTORY).writeBoolean(state.hasHistory),
                List.of(encode(state.consumers::write)).iterator());
        List<Consumer<ByteWriter>> prepared =
                state.undecided.all().stream().map(Prepared::freeze).toList();
        add(
                prefix(Kind.PREPARED),
                prepared.stream().map(GroupCheckpoint::encode).iterator());
        add(prefix(Kind.LEDGER), state.ledger.chunks(chunkBytes));
        add(prefix(Kind.LIBRARY_IDS), state.ledger.chunksOfLibraryIds(chunkBytes));
        add(prefix(Kind.RETURNED), state.returned.chunks(chunkBytes));
        if (state.isFinal) {
            add(prefix(Kind.FINAL), List.of(new byte[0]).iterator());
        }
    }

    @Override
    public byte @Nullable [] nextChunk() {
        while (!chunks.writeNext(room.rewind().writeRaw(prefix))) {
            Source next = sources.poll();
            if (next == null) {
                return null;
            }
            prefix = next.prefix();
            chunks = next.chunks();
        }
        return Arrays.copyOf(room.array(), room.size());
    }

    static boolean isHeader(byte[] chunk) {
        return new ByteReader(chunk).readEnum(Kind.values()) == Kind.HEADER;
    }

    /** Passes over the start of a chunk of a share's objects, and returns the share's id. For any other chunk it returns -1. */
    static int readShare(ByteReader in) {
        return in.readEnum(Kind.values()) == Kind.SHARE ? in.readInt() : -1;
    }

    /** Adds one chunk to a state that started empty. */
    public static void load(GroupState state, byte[] chunk) {
        load(state, new ByteReader(chunk));
    }

    static void load(GroupState state, ByteReader in) {
        state.closed = null;
        switch (in.readEnum(Kind.values())) {
            case HEADER -> {
                ByteReader.require(in.readInt() == VERSION, "the checkpoint was written by another version of Hawser");
                state.index = in.readVarint();
                state.last = in.readVarint();
                state.highestPartner = in.readInt();
                state.deletionVersion = in.readVarint();
                state.pastForces.load(in);
                state.expectedGroups = in.readInt();
                state.deleted = IdRanges.read(in);
                state.eras = Eras.read(in);
                state.ages.load(in);
                // The checkpoints of folder format 5 end here.
                if (in.hasMore()) {
                    state.storeSetVersion = in.readInt();
                    state.term = in.readInt();
                    state.batchNumber = in.readVarint();
                }
            }
            case FINAL -> state.isFinal = true;
            case RETIRED_GROUP ->
                load(state.retiredGroups.whole.computeIfAbsent(in.readInt(), group -> new GroupState(0)), in);
            case ARRIVING_GROUP ->
                load(state.retiredGroups.arriving.computeIfAbsent(in.readInt(), group -> new GroupState(0)), in);
            case UNIQUE_INDEXES -> state.uniqueIndexes = Indexes.read(in);
            case READ_ONLY -> state.readOnly = ReadOnly.read(in);
            case HISTORY -> {
                state.hasHistory = in.readBoolean();
                state.consumers.load(in);
            }
            case PREPARED -> state.undecided.add(Prepared.read(in));
            case RETURNED -> state.returned.load(in);
            case LEDGER -> state.ledger.load(in);
            case LIBRARY_IDS -> state.ledger.loadLibraryIds(in);
            case SHARE -> state.shareToWrite(in.readInt()).load(in);
            case PLACE -> state.moves.places.put(in.readInt(), Moves.Place.read(in));
            case SHARE_IN_TRANSIT ->
                state.moves
                        .inTransit
                        .computeIfAbsent(in.readInt(), id -> ShareObjects.withLargePages())
                        .load(in);
        }
        in.expectEnd();
    }

    private void add(ByteWriter start, Iterator<byte[]> frozen) {
        sources.add(new Source(start.toArray(), out -> {
            if (!frozen.hasNext()) {
                return false;
            }
            out.writeRaw(frozen.next());
            return true;
        }));
    }

    private void add(ByteWriter start, ShareImage image, int chunkBytes) {
        sources.add(new Source(start.toArray(), out -> image.writeNext(out, chunkBytes)));
    }

    private static ByteWriter prefix(Kind kind) {
        return new ByteWriter(8).writeEnum(kind);
    }

    private static byte[] encode(Consumer<ByteWriter> encoder) {
        var out = new ByteWriter();
        encoder.accept(out);
        return out.toArray();
    }
}
