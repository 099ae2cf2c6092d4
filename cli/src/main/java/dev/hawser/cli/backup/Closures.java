package dev.hawser.cli.backup;

import dev.hawser.client.backup.Spool;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.host.imports.LoadNote;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Works out which shares were closed at a moment, from what the directory had said by then.
 *
 * <p>A share is closed only from its creation until it is reopened. So one that the directory has once called open is open, whatever its
 * writers put among its {@link LoadNote}s. In any other, the notes tell whether its filler had finished by the moment.
 */
public final class Closures {
    /**
     * One reading of the directory.
     *
     * @param lastId the highest id among all shares. Later shares get higher ones
     * @param closed the ids of those that an import or a restore had closed
     * @param unchecked the ids of those that a recovery had closed
     */
    record Listing(int lastId, List<Integer> closed, List<Integer> unchecked) {
        static Listing of(ToProcess.Present present) {
            return new Listing(
                    present.shares().stream().mapToInt(ListedShare::id).max().orElse(0),
                    present.closed(),
                    present.unchecked());
        }

        void write(ByteWriter out) {
            out.writeVarint(lastId).writeInts(closed).writeInts(unchecked);
        }

        static Listing read(ByteReader in) {
            return new Listing(in.readInt(), in.readList(ByteReader::readInt), in.readList(ByteReader::readInt));
        }
    }

    private final Map<Integer, Boolean> wasClosed = new HashMap<>();
    private final Set<Integer> unchecked = new HashSet<>();
    private int lastListedId;

    /** Takes an answer that lists the shares just before the moment. */
    public static Closures at(ToProcess.Present moment) {
        var closures = new Closures();
        closures.take(Listing.of(moment));
        return closures;
    }

    /** Replaces all that was known. */
    void take(Listing listing) {
        wasClosed.clear();
        listing.closed().forEach(id -> wasClosed.put(id, true));
        unchecked.clear();
        unchecked.addAll(listing.unchecked());
        lastListedId = listing.lastId();
    }

    /** Takes what a base says of its shares. */
    void take(Manifest base) {
        if (base.closed() != null) {
            Set<Integer> closed = Set.copyOf(base.closed());
            for (int share = 0; share < base.ids().size(); share++) {
                wasClosed.put(base.ids().get(share), closed.contains(share));
            }
        }
        base.unchecked().forEach(share -> unchecked.add(base.ids().get(share)));
    }

    /** Tells whether a recovery had closed the share. That may have ended just before the moment. */
    boolean isUnchecked(int id) {
        return unchecked.contains(id);
    }

    /** Takes what is known of one share, unless a listing has told of it. */
    void takeIfUnknown(int id, boolean isClosed) {
        if (id > lastListedId) {
            wasClosed.putIfAbsent(id, isClosed);
        }
    }

    boolean isListedClosed(int id) {
        return wasClosed.getOrDefault(id, false);
    }

    boolean isListedOpen(int id) {
        return !wasClosed.getOrDefault(id, id > lastListedId);
    }

    /** The spool must have the share as of the moment. */
    public boolean isClosed(ListedShare share, Spool spool) {
        Boolean known = wasClosed.get(share.id());
        if (known != null) {
            return known && isStillClosed(LoadNote.allIn(spool, share));
        }
        return share.id() > lastListedId && namesAFiller(LoadNote.allIn(spool, share));
    }

    /** Takes the notes of a share that has been closed. It has none before its filler's first commit. */
    static boolean isStillClosed(Collection<LoadNote> notes) {
        return notes.isEmpty() || namesAFiller(notes);
    }

    private static boolean namesAFiller(Collection<LoadNote> notes) {
        return notes.stream().anyMatch(note -> note.filler() != 0);
    }
}
