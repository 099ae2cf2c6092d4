package dev.hawser.server.host.imports;

import dev.hawser.client.backup.Spool;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.Notes;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Values;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an import or a restore has done in one share. It is an entry of the share's map {@code $imports}, under an id that stands for what is
 * loaded. So it commits with the data, and is in every backup that has the data.
 *
 * @param run counts how often the same file has been imported on purpose, from 1. A restore has 0
 * @param filler the number under which the share is closed, or 0 once applications may use it
 * @param next in a share that is in use, the key from which an unfinished import goes on
 */
public record LoadNote(State state, long run, long filler, Key next) {
    public static final String MAP = Notes.OF_IMPORTS;

    private static final CollectionKey NOTES = CollectionKey.of(MAP, CollectionKind.STRING_MAP);
    private static final String STATE = "loadState";

    /** Release 0.5.0 left a note with this field beside an unfinished list or queue. */
    private static final String FORMER_FIELD = "unfinishedSha256";

    private static final int ID_BYTES = 16;

    /** How far the load has come. */
    public enum State {
        UNFINISHED,
        /** A restore has filled the share, which stays closed until an operator reopens it. */
        HELD,
        FINISHED,
        /** Only a {@link CommitNote} has this state. */
        ABANDONED
    }

    public static LoadNote finished(long run) {
        return new LoadNote(State.FINISHED, run, 0, Key.EMPTY);
    }

    /** Tells whether the share is closed, and not yet whole. */
    public boolean isBeingFilled() {
        return state == State.UNFINISHED && filler != 0;
    }

    /** Returns the id for what the digest has been given. */
    public static String idOf(MessageDigest digest) {
        return HexFormat.of().formatHex(digest.digest(), 0, ID_BYTES);
    }

    /** Returns null unless the object is a note. Any writer of the share can put anything among the notes, and that is ordinary data. */
    public static @Nullable LoadNote in(Key key, byte @Nullable [] object) {
        if (object == null || !NOTES.range().contains(key)) {
            return null;
        }
        try {
            ByteReader.require(NOTES.keyOf(NOTES.textOf(key)).equals(key), "the key is no id");
            return new LoadNote(
                    State.valueOf(Values.toString(field(object, STATE))),
                    Values.toLong(field(object, "run")),
                    Values.toLong(field(object, Notes.FILLER)),
                    Key.wrap(HexFormat.of().parseHex(Values.toString(field(object, "next")))));
        } catch (MalformedException | IllegalArgumentException other) {
            return null;
        }
    }

    private static Slice field(byte[] object, String name) {
        Slice value = Fields.find(object, name);
        if (value == null) {
            throw new IllegalArgumentException("no field " + name);
        }
        return value;
    }

    /** Returns a share's notes by their ids. */
    public static Map<String, LoadNote> allIn(Pages share) {
        Map<String, LoadNote> notes = new TreeMap<>();
        InOrder.scan(share, NOTES.range(), (key, object) -> {
            LoadNote note = in(key, object);
            if (note != null) {
                notes.put(NOTES.textOf(key), note);
            }
        });
        return notes;
    }

    /** Returns the notes of a spooled share, and reads no further than those. */
    public static List<LoadNote> allIn(Spool spool, ListedShare share) {
        List<LoadNote> notes = new ArrayList<>();
        for (Iterator<Change.Put> objects = spool.objectsOf(share); objects.hasNext(); ) {
            Change.Put put = objects.next();
            LoadNote note = in(put.key(), put.object());
            if (note != null) {
                notes.add(note);
            } else if (put.key().compareTo(NOTES.range().to()) >= 0) {
                break;
            }
        }
        return notes;
    }

    /** The transaction then depends on all of them. */
    public static Map<String, LoadNote> readAll(ShareWriter writer) {
        writer.dependOn(NOTES.range());
        return allIn(writer.base().pages());
    }

    /** The transaction then depends on the answer. */
    public static @Nullable LoadNote read(ShareWriter writer, String id) {
        return in(NOTES.keyOf(id), writer.get(NOTES.keyOf(id)));
    }

    /** A note is not data, so it is neither exported nor imported. */
    public static Pages removeAllFrom(Pages share) {
        return removeFrom(share, note -> true);
    }

    public static Pages removeFrom(Pages share, Predicate<LoadNote> isUnwanted) {
        List<Change> deletions = new ArrayList<>();
        InOrder.scan(share, NOTES.range(), (key, object) -> {
            LoadNote note = in(key, object);
            if (note == null ? Fields.find(object, FORMER_FIELD) != null : isUnwanted.test(note)) {
                deletions.add(new Change.Delete(key));
            }
        });
        return share.with(deletions);
    }

    public static void delete(ShareWriter writer, String id) {
        writer.write(new Change.Delete(NOTES.keyOf(id)));
    }

    public void write(ShareWriter writer, String id) {
        byte[] object = Stream.of(
                        Fields.of(STATE, Values.ofString(state.name())),
                        Fields.of("run", Values.ofLong(run)),
                        Fields.of(Notes.FILLER, Values.ofLong(filler)),
                        Fields.of("next", Values.ofString(HexFormat.of().formatHex(next.bytes()))))
                .reduce(Fields.NONE, Fields::merge);
        writer.write(new Change.Put(NOTES.keyOf(id), object));
    }
}
