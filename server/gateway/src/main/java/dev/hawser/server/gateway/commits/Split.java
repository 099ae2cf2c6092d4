package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.gateway.lane.Caller;
import dev.hawser.server.gateway.lane.Encoded;
import dev.hawser.server.gateway.lane.OpenShare;
import dev.hawser.server.gateway.lane.TimeRounds;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.safety.Findings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * An attempt divided among the groups that it touches, and the message that each of them gets.
 *
 * <p>The groups are those that the process has named, and never depend on what this gateway knows of moves. Otherwise two copies of an
 * attempt could be voted on by different groups, and one be denied while the other commits. If the gateway has a share elsewhere, the
 * attempt is withdrawn: its groups are only asked for their votes, and those that have none vote no.
 *
 * <p>An attempt that only reads is not withdrawn, as that would leave a record, but it too goes to the groups that it names. A vote does not
 * say which shares it covers, so a late yes to a copy that was split in another way would pass reads that nobody has checked.
 */
final class Split {
    private static final int ENVELOPE_BYTES = 32;

    private final Attempt whole;
    private final Author author;
    private final int[] groupOfPart;
    private final int[] firstGroupOfPart;
    private final List<Integer> groups = new ArrayList<>(2);
    private final List<OpenShare> misplaced = new ArrayList<>(0);
    private boolean usesShareOnlyReadable;
    private boolean readsDoubtfulCopy;

    /** Takes an attempt all of whose shares the caller has open. */
    Split(Caller caller, ToGateway.Submit submit, int digest) {
        whole = submit.attempt().withDigest(digest);
        author = new Author(caller.identity().name(), submit.label());
        groupOfPart = new int[whole.parts().size()];
        firstGroupOfPart = new int[groupOfPart.length];
        for (int i = 0; i < groupOfPart.length; i++) {
            OpenShare share =
                    Objects.requireNonNull(caller.share(whole.parts().get(i).share()));
            usesShareOnlyReadable |= !share.writable();
            readsDoubtfulCopy |= !whole.parts().get(i).reads().isEmpty() && caller.isInDoubt(share, whole.snapshot());
            int named = submit.groups().isEmpty() ? 0 : submit.groups().get(i);
            firstGroupOfPart[i] = share.entry().firstGroup();
            groupOfPart[i] = named == 0 ? firstGroupOfPart[i] : named;
            if (groupOfPart[i] != share.group()) {
                misplaced.add(share);
            }
            int place = Collections.binarySearch(groups, groupOfPart[i]);
            if (place < 0) {
                groups.add(-place - 1, groupOfPart[i]);
            }
        }
    }

    /**
     * Has the {@link Findings#WITNESS} vote too, if the attempt writes, and its id may have been fenced before one of its groups was
     * there. Every gateway comes to the same answer, and one that has not heard of all the groups comes to none.
     *
     * @return a group that the catalog lacks, or 0
     */
    int addWitnessIfNeeded(Catalog catalog) {
        int youngest = groups.get(groups.size() - 1);
        if (groups.get(0) == Findings.WITNESS || whole.writesNothing()) {
            return 0;
        }
        if (youngest > catalog.groupCount()) {
            return youngest;
        }
        for (int group : groups) {
            if (catalog.mayLackFenceOf(whole.id(), group)) {
                groups.add(0, Findings.WITNESS);
                break;
            }
        }
        return 0;
    }

    /** Returns the groups in rising order. */
    List<Integer> groups() {
        return groups;
    }

    /** Returns the shares that are not where the process has said, as far as this gateway knows. */
    List<OpenShare> misplaced() {
        return misplaced;
    }

    boolean usesShareOnlyReadable() {
        return usesShareOnlyReadable;
    }

    /** Tells whether it has read a copy that may be of a lost history. No group could tell, so it must not be validated. */
    boolean readsDoubtfulCopy() {
        return readsDoubtfulCopy;
    }

    boolean isWithdrawn() {
        return (readsDoubtfulCopy || !misplaced.isEmpty()) && !whole.writesNothing();
    }

    /** Returns the message for each of the {@link #groups}, of an attempt that came in so many bytes. */
    List<Encoded> messages(int lane, long rank, TimeRounds.Learned after, int bytes) {
        boolean readOnly = whole.writesNothing();
        if (isWithdrawn()) {
            var withdraw = new ToGroup.Withdraw(lane, AttemptId.of(whole));
            return Collections.nCopies(groups.size(), Encoded.of(withdraw, ENVELOPE_BYTES));
        }
        int lastVoter = lastVoter();
        List<Encoded> messages = new ArrayList<>(groups.size());
        for (int group : groups) {
            List<Part> parts = groups.size() == 1 ? whole.parts() : withMentions(group);
            // No view need have waited for a mere witness, so the snapshot may lie beyond all its times.
            long snapshot = parts.stream().allMatch(Part::isEmpty) && groups.size() > 1 ? 0 : whole.snapshot();
            var own = new Attempt(
                    whole.id(), whole.number(), rank, snapshot, whole.acknowledgement(), parts, whole.digest());
            Message message = readOnly
                    ? new ToGroup.Check(lane, own, movedInto(group))
                    : new ToGroup.Validate(
                            lane,
                            groups,
                            own,
                            group == lastVoter,
                            movedInto(group),
                            after.time(),
                            after.storeSet(),
                            author);
            messages.add(Encoded.of(message, bytes + ENVELOPE_BYTES));
        }
        return messages;
    }

    /** Returns the shares that the attempt uses in the group, and that were created in another. */
    private List<Integer> movedInto(int group) {
        List<Integer> shares = new ArrayList<>(0);
        for (int i = 0; i < groupOfPart.length; i++) {
            Part part = whole.parts().get(i);
            if (groupOfPart[i] == group && firstGroupOfPart[i] != group && !part.isEmpty()) {
                shares.add(part.share());
            }
        }
        return shares;
    }

    /** Returns the group's parts, and a mention of each share that is written elsewhere, for its doubts to name. */
    private List<Part> withMentions(int group) {
        List<Part> parts = new ArrayList<>(groupOfPart.length);
        for (int i = 0; i < groupOfPart.length; i++) {
            Part part = whole.parts().get(i);
            if (groupOfPart[i] == group && !part.isEmpty()) {
                parts.add(part);
            } else if (!part.writes().isEmpty()) {
                parts.add(Part.mentionOf(part.share()));
            }
        }
        return parts;
    }

    /**
     * Picks the group that votes after all the others, or 0 for none. Places in a queue or list cannot share a mark, so
     * writers that never conflict would otherwise go one at a time. The last voter needs no marks.
     */
    private int lastVoter() {
        int lowest = 0;
        for (int i = 0; groups.size() > 1 && i < groupOfPart.length; i++) {
            for (Write write : whole.parts().get(i).writes()) {
                if (write.changesAnOrder() && (lowest == 0 || groupOfPart[i] < lowest)) {
                    lowest = groupOfPart[i];
                }
            }
        }
        return lowest;
    }
}
