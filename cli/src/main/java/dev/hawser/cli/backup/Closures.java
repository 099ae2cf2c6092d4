package dev.hawser.cli.backup;

import dev.hawser.cli.transfer.LoadNote;
import dev.hawser.client.backup.Spool;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.ToProcess;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
     * @param closed the ids of those that were closed
     */
    record Listing(int lastId, List<Integer> closed) {
        static Listing of(ToProcess.Present present) {
            return new Listing(
                    present.shares().stream().mapToInt(ListedShare::id).max().orElse(0), present.closed());
        }

        void write(ByteWriter out) {
            out.writeVarint(lastId).writeInts(closed);
        }

        static Listing read(ByteReader in) {
            return new Listing(in.readInt(), in.readList(ByteReader::readInt));
        }
    }

    private final Map<Integer, Boolean> wasClosed = new HashMap<>();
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
        lastListedId = listing.lastId();
    }

    /** Takes what is known of one share, unless a listing has told of it. */
    void takeIfUnknown(int id, boolean isClosed) {
        if (id > lastListedId) {
            wasClosed.putIfAbsent(id, isClosed);
        }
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
