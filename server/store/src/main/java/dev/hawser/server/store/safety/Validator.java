package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Found;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.commit.PlainParts;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.shares.ShareView;
import dev.hawser.server.store.claims.ClaimTable;
import dev.hawser.server.store.claims.Stakes;
import dev.hawser.server.store.log.Obstacle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an attempt may commit on a group's present state. It changes nothing.
 *
 * <p>An attempt passes if three things hold. Nothing that it read was written after its snapshot. Nothing that it reads or writes
 * conflicts with the <em>marks</em> of a prepared attempt, which are the keys and ranges that that one reads and writes. And its
 * guards are true.
 *
 * <p><b>Why that is serializable.</b> The first rule says that the attempt's reads are still current. The second keeps them so until
 * it is decided, as its own marks then shut out every conflicting attempt in the same way. So at the moment when its last group
 * votes, all its reads are current in all its groups, and it is as if it had run whole at that moment.
 */
public final class Validator {

    private final GroupView state;

    public Validator(GroupView state) {
        this.state = state;
    }

    /**
     * Returns what stands in the attempt's way, or null. An honest snapshot may be a pledged time beyond {@code last}, so the
     * answer is final only once a batch that was proposed after the attempt's arrival has raised that.
     */
    public @Nullable Obstacle validate(Attempt attempt) {
        Obstacle obstacle = misplaced(attempt);
        if (obstacle == null) {
            obstacle = staleRead(attempt);
        }
        if (obstacle == null) {
            obstacle = mark(attempt);
        }
        var stakes = new Stakes(attempt);
        for (int i = 0; obstacle == null && i < attempt.parts().size(); i++) {
            obstacle = brokenCondition(attempt.parts().get(i), stakes);
        }
        return obstacle;
    }

    /** Finds a share that the group does not serve, or a time that it cannot have given. */
    private @Nullable Obstacle misplaced(Attempt attempt) {
        // These come first, as a snapshot of a share that is or was elsewhere may lie beyond all of this group's times.
        for (int part = 0; part < attempt.parts().size(); part++) {
            if (state.deleted.contains(attempt.shareOf(part))) {
                return Obstacle.lasting(Denial.Reason.SHARE_DELETED, attempt.shareOf(part), Key.EMPTY);
            }
        }
        Obstacle absence = state.applied().moves.absenceIn(attempt);
        if (absence != null) {
            return absence;
        }
        if (attempt.snapshot() > state.last || attempt.id().birth() > state.last + TxId.BIRTH_SLACK_MICROS) {
            return new Obstacle(Denial.of(Denial.Reason.IMPOSSIBLE_TIME), false);
        }
        return null;
    }

    /**
     * Validates an attempt that writes nowhere. It leaves no marks, so groups look at it at different moments, and its
     * guards hold together only if they count as reads of the snapshot.
     */
    @Nullable
    Obstacle validateReadOnly(Attempt attempt) {
        List<Part> parts = new ArrayList<>();
        for (Part part : attempt.parts()) {
            List<Span> reads = new ArrayList<>(part.reads());
            part.guards().forEach(guard -> reads.add(guard.key()));
            parts.add(new Part(part.share(), reads, part.guards(), List.of()));
        }
        return validate(new Attempt(
                attempt.id(),
                attempt.number(),
                attempt.rank(),
                attempt.snapshot(),
                attempt.acknowledgement(),
                parts,
                attempt.digest()));
    }

    /** Finds a read that has been, or may have been, overwritten since the snapshot. That can never be undone. */
    @Nullable
    Obstacle staleRead(Attempt attempt) {
        if (attempt.parts() instanceof PlainParts plain && !mayMissDeletes(attempt)) {
            return staleRead(plain, attempt.snapshot());
        }
        for (Part part : attempt.parts()) {
            for (Span read : part.reads()) {
                boolean deletesForgotten = state.hasForgottenDeleteAfter(part.share(), attempt.snapshot());
                Key written = state.writtenAfter(part.share(), read, attempt.snapshot());
                if (written != null) {
                    return Obstacle.lasting(Denial.Reason.CONFLICT, part.share(), written);
                }
                if (deletesForgotten
                        && (read instanceof KeyRange
                                || state.share(part.share()).sizeOf(read.from()) < 0)) {
                    return Obstacle.lasting(Denial.Reason.SNAPSHOT_TOO_OLD, part.share(), read.from());
                }
            }
        }
        return null;
    }

    private boolean mayMissDeletes(Attempt attempt) {
        for (int part = 0; part < attempt.parts().size(); part++) {
            if (state.hasForgottenDeleteAfter(attempt.shareOf(part), attempt.snapshot())) {
                return true;
            }
        }
        return false;
    }

    /** Does the same without decoding. */
    private @Nullable Obstacle staleRead(PlainParts plain, long snapshot) {
        for (int part = 0; part < plain.size(); part++) {
            int share = plain.share(part);
            for (int read = plain.firstRead(part); read < plain.firstWrite(part); read++) {
                if (state.mayBeWrittenAfter(share, plain.hash(read), snapshot)
                        && state.isWrittenAfter(share, plain.key(read), snapshot)) {
                    return Obstacle.lasting(Denial.Reason.CONFLICT, share, plain.key(read));
                }
            }
        }
        return null;
    }

    private @Nullable Obstacle mark(Attempt attempt) {
        ClaimTable<Prepared> marks = state.undecided.marks();
        if (!marks.mayMeet(attempt)) {
            return null;
        }
        // The reads of a denied attempt may be rechecked while it is still prepared here.
        var own = AttemptId.of(attempt);
        for (Claim claim : Claim.of(attempt)) {
            ClaimTable.Held<Prepared> mark = marks.find(
                    claim,
                    held -> held.claim().mode().conflictsWith(claim.mode())
                            && !held.holder().id().equals(own));
            if (mark == null) {
                continue;
            }
            Key key = mark.keySharedWith(claim);
            if (mark.holder().isParked()) {
                return Obstacle.lasting(Denial.Reason.IN_DOUBT, claim.share(), key);
            }
            // A prepared writer nearly always commits, and a read of what it writes is then stale.
            boolean doomed = claim.mode() == Claim.Mode.READ && !isGuarded(attempt, claim);
            return doomed
                    ? Obstacle.lasting(Denial.Reason.BLOCKED, claim.share(), key)
                    : Obstacle.passing(claim.share(), key);
        }
        return null;
    }

    private static boolean isGuarded(Attempt attempt, Claim claim) {
        return attempt.parts().stream()
                .filter(part -> part.share() == claim.share())
                .flatMap(part -> part.guards().stream())
                .anyMatch(guard -> guard.key().equals(claim.span()));
    }

    private @Nullable Obstacle brokenCondition(Part part, Stakes stakes) {
        if (part.guards().isEmpty() && part.writes().isEmpty()) {
            return null;
        }
        ShareView share = state.share(part.share());
        Map<Key, Escrow> escrows = new TreeMap<>();
        Function<Key, Escrow> newEscrow = key -> new Escrow(state, part.share(), key);
        for (Guard guard : part.guards()) {
            if (guard instanceof Guard.Between bounds) {
                Obstacle obstacle =
                        escrows.computeIfAbsent(guard.key(), newEscrow).checkOwn(bounds);
                if (obstacle != null) {
                    return obstacle;
                }
            } else if (!guard.holdsFor(share.objectAt(guard.key()))) {
                // It is taken now, since only at this moment are the attempt's reads known to be current too.
                Found found = Found.ifSendable(share.objectAt(guard.key()));
                return new Obstacle(new Denial(Denial.Reason.GUARD_FAILED, part.share(), guard.key(), found), false);
            }
        }
        Set<Key> addedTo = new TreeSet<>();
        for (Write write : part.writes()) {
            if (write instanceof Write.Replace replace && !replace.covers(share.objectAt(write.key()))) {
                // The body runs again, and then finds the fields that it does not know.
                return Obstacle.lasting(Denial.Reason.CONFLICT, part.share(), write.key());
            }
            if (write instanceof Change.Add
                    && addedTo.add(write.key())
                    && !escrows.computeIfAbsent(write.key(), newEscrow).admits(stakes)) {
                return Obstacle.passing(part.share(), write.key());
            }
        }
        for (int i = 0; !addedTo.isEmpty() && i < part.writes().size(); i++) {
            Write write = part.writes().get(i);
            Escrow escrow = escrows.get(write.key());
            Obstacle obstacle = escrow == null ? null : escrow.follow(write);
            if (obstacle != null) {
                return obstacle;
            }
        }
        return null;
    }
}
