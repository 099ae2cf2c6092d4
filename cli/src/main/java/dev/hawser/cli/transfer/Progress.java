package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.client.raw.RawTransaction;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.commit.Fingerprints;
import dev.hawser.kernel.keys.Key;
import dev.hawser.server.host.imports.Batches;
import dev.hawser.server.host.imports.CommitNote;
import dev.hawser.server.host.imports.LoadNote;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How far the import of one file has come, by the {@link LoadNote}s in its shares. */
final class Progress {
    private final String id;

    /** By share. Those of earlier runs are among them. */
    private final Map<String, LoadNote> notes = new HashMap<>();

    /** By share, the ids of the notes on the collections that the first commit of an import in steps has dealt with. */
    private final Map<String, Set<String>> merged = new HashMap<>();

    /** The closed share that has the {@link CommitNote}, or is to get it. */
    private @Nullable String decider;

    private final long run;
    private final boolean hasReachedApplications;
    private boolean hasCommitted;

    /** Reads the notes, and throws if the file has been imported and is not to be again. */
    Progress(
            Hawser hawser,
            Generations generations,
            List<String> shares,
            List<String> missing,
            String id,
            boolean again) {
        this.id = id;
        Batches.withNotes(hawser, shares.stream().filter(generations::exists).toList(), opened -> {
            for (Share share : opened) {
                Map<String, LoadNote> all = LoadNote.allIn(Batches.heldIn(hawser, share.name()));
                LoadNote note = all.get(id);
                if (note != null) {
                    notes.put(share.name(), note);
                }
                LoadNote.State commit = CommitNote.in(all);
                if (commit != null && generations.closed(share.name()) != null) {
                    decider = share.name();
                    requireNotAbandoned(commit);
                    hasCommitted |= commit == LoadNote.State.FINISHED;
                }
                all.keySet().stream()
                        .filter(other -> other.startsWith(id + "/"))
                        .forEach(mergedIn(share.name())::add);
            }
        });
        long last = notes.values().stream().mapToLong(LoadNote::run).max().orElse(0);
        Set<String> ofLast = new HashSet<>(notes.keySet());
        ofLast.removeIf(share -> Objects.requireNonNull(notes.get(share)).run() != last);
        boolean resumes = ofLast.stream()
                .anyMatch(share -> Objects.requireNonNull(notes.get(share)).state() == LoadNote.State.UNFINISHED
                        || generations.closed(share) != null);
        if (last > 0 && !resumes && !again) {
            throw new IllegalStateException(
                    ("These objects have been imported before, as the share '%s' records.%s Nothing was imported now. To import them once"
                                    + " more, which brings back what has been deleted or moved since, give --again.")
                            .formatted(
                                    Collections.min(notes.keySet()),
                                    missing.stream()
                                            .findFirst()
                                            .map(" The share '%s' has been deleted since."::formatted)
                                            .orElse("")));
        }
        run = resumes ? last : last + 1;
        hasReachedApplications = hasCommitted
                || notes.keySet().stream()
                        .anyMatch(share -> noteIn(share) != null && generations.closed(share) == null);
    }

    private void requireNotAbandoned(LoadNote.@Nullable State commit) {
        if (commit == LoadNote.State.ABANDONED) {
            throw new IllegalStateException(
                    "This import has been given up, so its new shares, such as '%s', are being discarded. Run it again once they are gone, or run 'hawser discard' on them first."
                            .formatted(decider));
        }
    }

    long run() {
        return run;
    }

    /** Tells whether this run has written to a share that is in use. It has then created all its shares, so a missing one has been deleted. */
    boolean hasReachedApplications() {
        return hasReachedApplications;
    }

    /** Returns which of the closed shares has the {@link CommitNote}, or is to get it, or null if there are none. */
    @Nullable
    String chooseDecider(Collection<String> closed) {
        if (closed.isEmpty()) {
            return null;
        }
        decider = Objects.requireNonNullElseGet(decider, () -> Collections.max(closed));
        return decider;
    }

    /** Makes the first commit to shares in use the one that decides for the new shares too. The share with the note must be open. */
    void decide(RawTransaction tx) {
        if (decider != null && !hasReachedApplications && !hasCommitted) {
            LoadNote.State commit = CommitNote.decide(tx.writer(decider), LoadNote.State.FINISHED);
            requireNotAbandoned(commit);
            if (commit == null) {
                throw overtaken();
            }
        }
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
            throw overtaken();
        }
        next.write(writer, id);
        if (next.equals(finished())) {
            mergedIn(share).forEach(note -> LoadNote.delete(writer, note));
        }
    }

    private static IllegalStateException overtaken() {
        return new IllegalStateException("another process is importing the same file, or has finished it.");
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
        hasCommitted |= !written.isEmpty();
    }
}
