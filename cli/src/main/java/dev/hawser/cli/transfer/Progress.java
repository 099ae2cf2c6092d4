package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How far the import of one file has come, by the {@link LoadNote}s in its shares. */
final class Progress {
    private final String id;

    /** By share. Those of earlier runs are among them. */
    private final Map<String, LoadNote> notes = new HashMap<>();

    private final long run;
    private final boolean hasReachedApplications;

    /** Reads the notes, and throws if the file has been imported and is not to be again. */
    Progress(Hawser hawser, Generations generations, List<String> shares, String id, boolean again) {
        this.id = id;
        Batches.withNotes(hawser, shares.stream().filter(generations::exists).toList(), opened -> {
            for (Share share : opened) {
                LoadNote note =
                        LoadNote.allIn(Batches.heldIn(hawser, share.name())).get(id);
                if (note != null) {
                    notes.put(share.name(), note);
                }
            }
        });
        long last = notes.values().stream().mapToLong(LoadNote::run).max().orElse(0);
        boolean resumes = notes.entrySet().stream()
                .anyMatch(noted -> noted.getValue().run() == last
                        && (noted.getValue().state() == LoadNote.State.UNFINISHED
                                || generations.closed(noted.getKey()) != null));
        if (last > 0 && !resumes && !again) {
            throw new IllegalStateException(
                    ("These objects have been imported before, as the share '%s' records. Nothing was imported now. To import them once"
                                    + " more, which brings back what has been deleted or moved since, give --again.")
                            .formatted(Collections.min(notes.keySet())));
        }
        run = resumes ? last : last + 1;
        hasReachedApplications =
                notes.keySet().stream().anyMatch(share -> noteIn(share) != null && generations.closed(share) == null);
    }

    long run() {
        return run;
    }

    /** Tells whether this run has written to a share that is in use. It has then created all its shares, so a missing one has been deleted. */
    boolean hasReachedApplications() {
        return hasReachedApplications;
    }

    boolean isFinishedIn(String share) {
        return finished().equals(noteIn(share));
    }

    Key nextIn(String share) {
        LoadNote note = noteIn(share);
        return note == null ? Key.EMPTY : note.next();
    }

    private @Nullable LoadNote noteIn(String share) {
        LoadNote note = notes.get(share);
        return note != null && note.run() == run ? note : null;
    }

    LoadNote reaching(Key next) {
        return new LoadNote(LoadNote.State.UNFINISHED, run, 0, next);
    }

    LoadNote finished() {
        return LoadNote.finished(run);
    }

    /** Writes a share's next note. It throws if another process has got there first, whose writes applications may have undone since. */
    void advance(String share, LoadNote next, ShareWriter writer) {
        if (!Objects.equals(LoadNote.read(writer, id), notes.get(share))) {
            throw new IllegalStateException("another process is importing the same file, or has finished it.");
        }
        next.write(writer, id);
    }

    void onCommitted(Map<String, LoadNote> written) {
        notes.putAll(written);
    }
}
