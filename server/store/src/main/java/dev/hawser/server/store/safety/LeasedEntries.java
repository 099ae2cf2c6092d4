package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.IntMap;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.kernel.values.SealNote;
import dev.hawser.server.peers.PlainAttempts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Ends a lease in the very commit in which somebody else writes its entry, by adding the delete of its {@link LeaseNote} to the attempt.
 * So an entry that has a note is always the holder's, whichever client or release has written to the map.
 *
 * <p>An attempt is the holder's only if it writes the note, or guards the note's token. A read of the note proves nothing, as anybody may
 * look. A delete of the entry ends the lease whoever makes it, unless the note is written after it.
 */
final class LeasedEntries {
    private static final byte[] PREFIX = LeaseNote.KEYS.from().bytes();

    /** Why the writes to a share must be looked at. Most shares have no leases, and are spared that. */
    private enum Suspicion {
        HAS_HAD_NOTES,
        HAS_MOVED_IN
    }

    private final GroupState applied;
    private final DecidedState decided;
    private final IntMap<Suspicion> suspects = new IntMap<>();

    LeasedEntries(GroupState applied, DecidedState decided) {
        this.applied = applied;
        this.decided = decided;
        applied.sharesWithAnyOf(LeaseNote.KEYS).forEach(share -> suspects.put(share, Suspicion.HAS_HAD_NOTES));
        applied.undecided.all().forEach(prepared -> prepared.attempt().parts().forEach(this::watchForNotes));
    }

    void onMovingIn(int share) {
        suspects.computeIfAbsent(share, unused -> Suspicion.HAS_MOVED_IN);
    }

    /** Tells whether a plain attempt writes a note, an entry that has one, or a sealed share. It must then go by {@link #withEndsOfLeases}. */
    boolean concern(PlainAttempts attempts, int attempt) {
        byte[] array = attempts.array(attempt);
        for (int part = attempts.firstPart(attempt); part < attempts.partsThrough(attempt); part++) {
            int share = attempts.share(part);
            boolean mayHaveNotes = mayHaveNotes(share);
            if (mayHaveNotes && isSealed(share)) {
                return true;
            }
            for (int write = attempts.firstWrite(part); write < attempts.itemsThrough(part); write++) {
                if (isNote(array, attempts.keyStart(write), attempts.keyEnd(write))
                        || (mayHaveNotes && presentNoteOf(share, attempts.key(attempt, write)) != null)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the attempt with a delete of the note of each lease that it breaks, or null if it breaks none. */
    @Nullable
    Attempt withEndsOfLeases(Attempt attempt) {
        List<Part> parts = null;
        for (int i = 0; i < attempt.parts().size(); i++) {
            Part part = attempt.parts().get(i);
            watchForNotes(part);
            Set<Key> broken = mayHaveNotes(part.share()) ? notesBrokenBy(part) : Set.of();
            if (!broken.isEmpty()) {
                List<Write> writes = new ArrayList<>(part.writes());
                broken.forEach(note -> writes.add(new Change.Delete(note)));
                parts = parts == null ? new ArrayList<>(attempt.parts()) : parts;
                parts.set(i, new Part(part.share(), part.reads(), part.guards(), writes));
            }
        }
        return parts == null ? null : attempt.withParts(parts);
    }

    /** Tells whether the attempt writes a share that has a {@link SealNote}. */
    boolean writesSealedShare(Attempt attempt) {
        for (Part part : attempt.parts()) {
            if (!part.writes().isEmpty() && mayHaveNotes(part.share()) && isSealed(part.share())) {
                return true;
            }
        }
        return false;
    }

    private boolean isSealed(int share) {
        return decided.share(share).sizeOf(SealNote.KEY) >= 0;
    }

    private Set<Key> notesBrokenBy(Part part) {
        Set<Key> held = new TreeSet<>();
        for (Guard guard : part.guards()) {
            if (guard instanceof Guard.Matches proof
                    && LeaseNote.KEYS.contains(proof.key())
                    && LeaseNote.namesAHolder(proof.fields())) {
                held.add(proof.key());
            }
        }
        Set<Key> written = new TreeSet<>();
        Set<Key> broken = new TreeSet<>();
        for (Write write : part.writes()) {
            Key note = presentNoteOf(part.share(), write.key());
            if (note != null && !held.contains(note)) {
                broken.add(note);
            }
            if (LeaseNote.KEYS.contains(write.key())) {
                written.add(write.key());
            }
        }
        broken.removeAll(written);
        for (Key note : LeaseNote.endedBy(part.writes())) {
            if (written.contains(note) || decided.share(part.share()).sizeOf(note) >= 0) {
                broken.add(note);
            }
        }
        return broken;
    }

    private @Nullable Key presentNoteOf(int share, Key entry) {
        Key note = LeaseNote.keyFor(entry);
        return note != null && decided.share(share).sizeOf(note) >= 0 ? note : null;
    }

    private void watchForNotes(Part part) {
        for (Write write : part.writes()) {
            if (LeaseNote.KEYS.contains(write.key())) {
                suspects.put(part.share(), Suspicion.HAS_HAD_NOTES);
            }
        }
    }

    private boolean mayHaveNotes(int share) {
        Suspicion suspicion = suspects.isEmpty() ? null : suspects.get(share);
        // No attempt passes on a share before its arrival has been applied, so the applied state has all that it
        // brought.
        if (suspicion == Suspicion.HAS_MOVED_IN && applied.moves.serves(share)) {
            if (applied.share(share).objects().firstIn(LeaseNote.KEYS) == null) {
                suspects.remove(share);
                return false;
            }
            suspects.put(share, Suspicion.HAS_HAD_NOTES);
        }
        return suspicion != null;
    }

    private static boolean isNote(byte[] array, int from, int to) {
        return to - from >= PREFIX.length
                && array[from] == PREFIX[0]
                && Arrays.equals(array, from, from + PREFIX.length, PREFIX, 0, PREFIX.length);
    }
}
