package dev.hawser.server.host.imports;

import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.server.host.imports.LoadNote.State;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of an import's closed shares, if it also has shares in use. One of the closed shares has this note. The first commit to
 * the shares in use makes it {@code FINISHED}, and whoever gives the import up makes it {@code ABANDONED}. Both read it, so only one of them
 * commits, and neither is ever undone.
 */
public final class CommitNote {
    private static final String ID = "commit";

    private CommitNote() {}

    static boolean isAt(String id) {
        return id.equals(ID);
    }

    /** Returns its state among a share's notes, or null if the share does not have it. */
    public static @Nullable State in(Map<String, LoadNote> notes) {
        LoadNote note = notes.get(ID);
        return note == null ? null : note.state();
    }

    /** Says that the commit is still to come, unless the share has the note already. */
    public static void await(ShareWriter writer, LoadNote begun) {
        if (LoadNote.read(writer, ID) == null) {
            begun.write(writer, ID);
        }
    }

    /** Tries to bring an awaited commit to this end, and returns the note's state after that. */
    public static @Nullable State decide(ShareWriter writer, State end) {
        LoadNote note = LoadNote.read(writer, ID);
        if (note == null || note.state() != State.UNFINISHED) {
            return note == null ? null : note.state();
        }
        new LoadNote(end, note.run(), note.filler(), Key.EMPTY).write(writer, ID);
        return end;
    }

    /** Says that all shares are whole, also if the import has none in use. */
    public static void finish(ShareWriter writer, LoadNote begun) {
        await(writer, begun);
        requireNotAbandoned(decide(writer, State.FINISHED));
    }

    private static void requireNotAbandoned(@Nullable State state) {
        if (state == State.ABANDONED) {
            throw new IllegalStateException("it has been given up, and its new shares are being discarded.");
        }
    }

    /** Repeats the decision to give up in another share, so that it outlasts the deletion of the first. */
    static void repeatAbandoned(ShareWriter writer, long filler) {
        new LoadNote(State.ABANDONED, 1, filler, Key.EMPTY).write(writer, ID);
    }

    /** It goes when the share's own note says that the import has finished, which an abandoned one must not. */
    public static void remove(ShareWriter writer) {
        LoadNote note = LoadNote.read(writer, ID);
        if (note != null) {
            requireNotAbandoned(note.state());
            LoadNote.delete(writer, ID);
        }
    }
}
