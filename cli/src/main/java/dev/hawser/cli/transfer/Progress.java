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
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How far the import of one file has come, by the {@link LoadNote}s in its shares. */
final class Progress {
    private static final String AWAITING = "+new";

    private final String id;

    /** By share. Those of earlier runs are among them. */
    private final Map<String, LoadNote> notes = new HashMap<>();

    /** By share, the ids of the notes on the collections that the first commit of an import in steps has dealt with. */
    private final Map<String, Set<String>> merged = new HashMap<>();

    /** By share in use, the digest of the new shares that its mark has. Marks go before those open, so one proves that they never have. */
    private final NavigableMap<String, Key> awaiting = new TreeMap<>();

    private final NewShares newShares;

    /** The digest for the marks that this process writes, or null if it writes none. */
    private @Nullable Key awaited;

    private final boolean hasLostNewShares;
    private final long run;
    private final boolean hasReachedApplications;
    private boolean hasCommitted;

    /** Reads the notes, and throws if the file has been imported and is not to be again. */
    Progress(
            Hawser hawser,
            Generations generations,
            List<String> shares,
            String id,
            boolean again,
            NewShares newShares) {
        this.id = id;
        this.newShares = newShares;
        Batches.withNotes(hawser, shares.stream().filter(generations::exists).toList(), opened -> {
            for (Share share : opened) {
                Map<String, LoadNote> all = LoadNote.allIn(Batches.heldIn(hawser, share.name()));
                LoadNote note = all.get(id);
                if (note != null) {
                    notes.put(share.name(), note);
                }
                LoadNote mark = all.get(id + AWAITING);
                if (mark != null && note != null && mark.run() == note.run()) {
                    awaiting.put(share.name(), mark.next());
                }
                all.keySet().stream()
                        .filter(other -> other.startsWith(id + "/"))
                        .forEach(mergedIn(share.name())::add);
            }
        });
        long last = notes.values().stream().mapToLong(LoadNote::run).max().orElse(0);
        Set<String> ofLast = new HashSet<>(notes.keySet());
        ofLast.removeIf(share -> Objects.requireNonNull(notes.get(share)).run() != last);
        awaiting.keySet().retainAll(ofLast);
        boolean isLost = !awaiting.isEmpty() && !awaiting.containsValue(newShares.digest());
        hasLostNewShares = isLost && awaiting.containsValue(newShares.digestWithTheMissing());
        // What is left of them would belong to an earlier run.
        if (isLost && !hasLostNewShares && (!again || !newShares.closed().isEmpty())) {
            throw lossOfNewShares();
        }
        boolean resumes = isLost
                ? hasLostNewShares
                : !awaiting.isEmpty()
                        || ofLast.stream()
                                .anyMatch(share ->
                                        Objects.requireNonNull(notes.get(share)).state() == LoadNote.State.UNFINISHED
                                                || generations.closed(share) != null);
        if (last > 0 && !resumes && !again) {
            throw new IllegalStateException(
                    ("These objects have been imported before, as the share '%s' records.%s Nothing was imported now. To import them once"
                                    + " more, which brings back what has been deleted or moved since, give --again.")
                            .formatted(
                                    Collections.min(notes.keySet()),
                                    newShares.missing().stream()
                                            .findFirst()
                                            .map(
                                                    " The share '%s' has been deleted since, or was discarded just before it could open."
                                                            ::formatted)
                                            .orElse("")));
        }
        run = resumes ? last : last + 1;
        hasReachedApplications =
                notes.keySet().stream().anyMatch(share -> noteIn(share) != null && generations.closed(share) == null);
    }

    private IllegalStateException lossOfNewShares() {
        return new IllegalStateException(
                ("This file was imported into '%s', but its new shares were discarded before they opened, %s.%s"
                                + " Give --again --overwrite to import it once more, which brings back what has been deleted or moved since.")
                        .formatted(
                                awaiting.firstKey(),
                                newShares.hasReferences()
                                        ? "so references to them are dead"
                                        : "and others of its shares have been created or deleted since",
                                newShares.closed().stream()
                                        .findFirst()
                                        .map(" Run 'hawser discard' on those that are left, such as '%s'."::formatted)
                                        .orElse("")));
    }

    long run() {
        return run;
    }

    /** Tells whether this run has written to a share that is in use. It has then created all its shares, so a missing one has been deleted or discarded. */
    boolean hasReachedApplications() {
        return hasReachedApplications;
    }

    /** Tells whether a commit to a share in use is known, of this process or an earlier one. */
    boolean hasChangedSharesInUse() {
        return hasReachedApplications || hasCommitted;
    }

    /** Tells whether the new shares were discarded after this run had written to a share in use, and so must be filled again. */
    boolean hasLostNewShares() {
        return hasLostNewShares;
    }

    /** Has each share in use note, with its changes, which new shares have yet to open. They must have been created. */
    void awaitNewShares() {
        awaited = newShares.closed().isEmpty() ? null : newShares.digest();
    }

    /** Takes those notes away. */
    void beforeNewSharesOpen(Hawser hawser, BulkWriter writes) {
        Batches.withNotes(hawser, List.copyOf(awaiting.keySet()), opened -> {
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
        if (awaited != null) {
            new LoadNote(LoadNote.State.FINISHED, run, 0, awaited).write(writer, id + AWAITING);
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
        hasCommitted |= !written.isEmpty();
        Key digest = awaited;
        if (digest != null) {
            written.keySet().forEach(share -> awaiting.put(share, digest));
        }
    }
}
