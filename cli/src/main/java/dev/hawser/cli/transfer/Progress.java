package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.commit.Fingerprints;
import dev.hawser.kernel.keys.Key;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** How far the import of one file has come, by the {@link LoadNote}s in its shares. */
final class Progress {
    private static final String AWAITING = "+new";

    private final String id;

    /** By share. Those of earlier runs are among them. */
    private final Map<String, LoadNote> notes = new HashMap<>();

    /** By share, the ids of the notes on the collections that the first commit of an import in steps has dealt with. */
    private final Map<String, Set<String>> merged = new HashMap<>();

    /** The shares in use whose notes say that the import had new shares too, which it is not known to have opened. */
    private final Set<String> awaiting = new TreeSet<>();

    private boolean hasNewShares;
    private final boolean hasLostNewShares;
    private final long run;
    private final boolean hasReachedApplications;

    /** Reads the notes, and throws if the file has been imported and is not to be again. */
    Progress(
            Hawser hawser,
            Generations generations,
            List<String> shares,
            String id,
            boolean again,
            boolean lacksShares,
            boolean hasReferences) {
        this.id = id;
        Batches.withNotes(hawser, shares.stream().filter(generations::exists).toList(), opened -> {
            for (Share share : opened) {
                Map<String, LoadNote> all = LoadNote.allIn(Batches.heldIn(hawser, share.name()));
                LoadNote note = all.get(id);
                if (note != null) {
                    notes.put(share.name(), note);
                }
                LoadNote mark = all.get(id + AWAITING);
                if (mark != null && note != null && mark.run() == note.run()) {
                    awaiting.add(share.name());
                }
                all.keySet().stream()
                        .filter(other -> other.startsWith(id + "/"))
                        .forEach(mergedIn(share.name())::add);
            }
        });
        long last = notes.values().stream().mapToLong(LoadNote::run).max().orElse(0);
        Set<String> ofLast = new HashSet<>(notes.keySet());
        ofLast.removeIf(share -> Objects.requireNonNull(notes.get(share)).run() != last);
        awaiting.retainAll(ofLast);
        // A new share, whether closed or open, would have a note without that mark.
        boolean isLost = lacksShares && !awaiting.isEmpty() && awaiting.equals(ofLast);
        if (isLost && hasReferences && !again) {
            throw new IllegalStateException(
                    ("This file was imported into '%s', but its new shares were discarded before they opened, so references to them are dead."
                                    + " Give --again --overwrite to import it once more, which brings back what has been deleted or moved since.")
                            .formatted(Collections.min(awaiting)));
        }
        hasLostNewShares = isLost && !hasReferences;
        boolean resumes = isLost
                ? hasLostNewShares
                : !awaiting.isEmpty()
                        || ofLast.stream()
                                .anyMatch(share ->
                                        Objects.requireNonNull(notes.get(share)).state() == LoadNote.State.UNFINISHED
                                                || generations.closed(share) != null);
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

    /** Tells whether this run has written to a share that is in use. It has then created all its shares, so a missing one has been deleted or discarded. */
    boolean hasReachedApplications() {
        return hasReachedApplications;
    }

    /** Tells whether the new shares were discarded after this run had written to a share in use, and so must be filled again. */
    boolean hasLostNewShares() {
        return hasLostNewShares;
    }

    /** Has each share in use note, with its changes, that new shares have yet to open. */
    void awaitNewShares() {
        hasNewShares = true;
    }

    /** Takes those notes away. */
    void onNewSharesOpened(Hawser hawser, BulkWriter writes) {
        Batches.withNotes(hawser, List.copyOf(awaiting), opened -> {
            writes.submit(tx -> opened.forEach(share -> LoadNote.delete(tx.writer(share.name()), id + AWAITING)));
            writes.awaitAll();
        });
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
        if (hasNewShares) {
            finished().write(writer, id + AWAITING);
        }
        if (next.equals(finished())) {
            mergedIn(share).forEach(note -> LoadNote.delete(writer, note));
        }
    }

    /** Tells whether the steps must leave a collection alone, whatever it holds by now. */
    boolean isMerged(Portion collection) {
        return mergedIn(collection.share()).contains(idOf(collection));
    }

    void noteMerged(Portion collection, ShareWriter writer) {
        finished().write(writer, idOf(collection));
    }

    void onMerged(List<Portion> collections) {
        collections.forEach(collection -> mergedIn(collection.share()).add(idOf(collection)));
    }

    private Set<String> mergedIn(String share) {
        return merged.computeIfAbsent(share, name -> new HashSet<>());
    }

    private String idOf(Portion collection) {
        MessageDigest digest = Fingerprints.sha256();
        digest.update(collection.keys().from().bytes());
        return id + "/" + run + "/" + LoadNote.idOf(digest);
    }

    void onCommitted(Map<String, LoadNote> written) {
        notes.putAll(written);
        if (hasNewShares) {
            awaiting.addAll(written.keySet());
        }
    }
}
