package dev.hawser.server.gateway.commits;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.EncodedParts;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.gateway.lane.Caller;
import dev.hawser.server.gateway.lane.TimeRounds;
import dev.hawser.server.gateway.lane.UsedShare;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.Author;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.safety.Findings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
    private final Attempt whole;
    private final EncodedParts parts;
    private final Author author;
    private final UsedShare[] shares;
    private final int[] groupOfPart;
    private List<Integer> groups = List.of();
    private boolean isAnyMisplaced;
    private boolean usesShareOnlyReadable;
    private boolean readsDoubtfulCopy;

    /** Takes an attempt with the share of each of its parts. */
    Split(Caller caller, ToGateway.Submit submit, Attempt whole, UsedShare[] shares) {
        this.shares = shares;
        this.whole = whole;
        parts = EncodedParts.of(whole.parts());
        author = new Author(caller.identity().name(), submit.label());
        groupOfPart = new int[shares.length];
        for (int i = 0; i < shares.length; i++) {
            UsedShare share = shares[i];
            usesShareOnlyReadable |= !share.writable();
            readsDoubtfulCopy |= parts.reads(i) && caller.isInDoubt(share, whole.snapshot());
            int named = submit.groups().isEmpty() ? 0 : submit.groups().get(i);
            groupOfPart[i] = named == 0 ? share.entry().firstGroup() : named;
            isAnyMisplaced |= !share.mayBeIn(groupOfPart[i]);
            if (i == 0 || groupOfPart[i] != groupOfPart[i - 1]) {
                addGroup(groupOfPart[i]);
            }
        }
    }

    private void addGroup(int group) {
        if (groups.isEmpty()) {
            groups = List.of(group);
        } else if (!groups.contains(group)) {
            groups = Stream.concat(groups.stream(), Stream.of(group)).sorted().toList();
        }
    }

    /**
     * Has the {@link Findings#ARBITER} vote too, if the attempt writes, and its id may have been fenced before one of its groups was
     * there. Every gateway comes to the same answer, and one that has not heard of all the groups comes to none.
     *
     * @return a group that the catalog lacks, or 0
     */
    int addArbiterIfNeeded(Catalog catalog) {
        int youngest = groups.get(groups.size() - 1);
        if (groups.get(0) == Findings.ARBITER || parts.writeNothing()) {
            return 0;
        }
        if (youngest > catalog.highestGroup()) {
            return youngest;
        }
        for (int group : groups) {
            if (catalog.mayLackFenceOf(whole.id(), group)) {
                addGroup(Findings.ARBITER);
                break;
            }
        }
        return 0;
    }

    /** Returns the groups in rising order. */
    List<Integer> groups() {
        return groups;
    }

    /** Tells the process of the shares that are not where it has said, as far as this gateway knows. */
    void tellOfMisplaced(Caller caller) {
        for (int i = 0; isAnyMisplaced && i < shares.length; i++) {
            if (!shares[i].mayBeIn(groupOfPart[i])) {
                caller.send(shares[i].placement());
            }
        }
    }

    boolean usesShareOnlyReadable() {
        return usesShareOnlyReadable;
    }

    /** Tells whether it has read a copy that may be of a lost history. No group could tell, so it must not be validated. */
    boolean readsDoubtfulCopy() {
        return readsDoubtfulCopy;
    }

    boolean isWithdrawn() {
        return (readsDoubtfulCopy || isAnyMisplaced) && !parts.writeNothing();
    }

    /** Returns the message for one of the {@link #groups}. */
    ToGroup messageFor(int group, int lane, long rank, TimeRounds.Learned after) {
        if (isWithdrawn()) {
            return new ToGroup.Withdraw(lane, AttemptId.of(whole));
        }
        boolean isAlone = groups.size() == 1;
        // No view need have waited for a mere arbiter, so the snapshot may lie beyond all its times.
        long snapshot = isAlone || hasWorkFor(group) ? whole.snapshot() : 0;
        List<Part> ownParts = isAlone ? parts : withMentions(group);
        var own = new Attempt(
                whole.id(), whole.number(), rank, snapshot, whole.acknowledgement(), ownParts, whole.digest());
        if (parts.writeNothing()) {
            return new ToGroup.Check(
                    lane, own, movedInto(group), new ToGroup.Check.Order(after.time() + 1, after.storeSet(), isAlone));
        }
        return new ToGroup.Validate(
                lane,
                groups,
                own,
                !isAlone && group == lastVoter(),
                movedInto(group),
                after.time(),
                after.storeSet(),
                author);
    }

    private boolean hasWorkFor(int group) {
        return IntStream.range(0, shares.length).anyMatch(part -> isWorkFor(part, group));
    }

    private boolean isWorkFor(int part, int group) {
        return groupOfPart[part] == group && !parts.isEmpty(part);
    }

    /** Returns the shares that the attempt uses in the group, and that were created in another. */
    private List<Integer> movedInto(int group) {
        List<Integer> moved = List.of();
        for (int i = 0; i < shares.length; i++) {
            if (isWorkFor(i, group) && shares[i].entry().firstGroup() != group) {
                moved = moved.isEmpty() ? new ArrayList<>() : moved;
                moved.add(parts.share(i));
            }
        }
        return moved;
    }

    /** Returns the group's parts, and a mention of each share that is written elsewhere, for its doubts to name. */
    private List<Part> withMentions(int group) {
        int count = 0;
        for (int i = 0; i < shares.length; i++) {
            count += isWorkFor(i, group) || parts.writes(i) ? 1 : 0;
        }
        ByteWriter out = new ByteWriter().writeVarint(count);
        for (int i = 0; i < shares.length; i++) {
            if (isWorkFor(i, group)) {
                parts.write(i, out);
            } else if (parts.writes(i)) {
                Part.mentionOf(parts.share(i)).write(out);
            }
        }
        return count == 0 ? List.of() : EncodedParts.read(out.toSlice().reader());
    }

    /**
     * Picks the group that votes after all the others, or 0 for none. The last voter needs no marks. Places in a list and updates
     * cannot share one, so their writers would otherwise go one at a time. Appends can, but their marks keep the queue's takers waiting.
     * So a group with appends gives way only if it overwrites nothing. An object beside a common queue is often common too.
     */
    private int lastVoter() {
        var overwriting = new BitSet();
        for (int part = 0; part < groupOfPart.length; part++) {
            if (parts.overwrites(part)) {
                overwriting.set(groups.indexOf(groupOfPart[part]));
            }
        }
        int exclusive = lowestGroupWith(part -> parts.changesAList(part)
                || parts.computes(part)
                || (parts.appends(part) && overwriting.get(groups.indexOf(groupOfPart[part]))));
        if (exclusive == 0) {
            exclusive = lowestGroupWith(parts::setsFields);
        }
        return exclusive != 0 ? exclusive : lowestGroupWith(parts::appends);
    }

    private int lowestGroupWith(IntPredicate somePart) {
        int lowest = 0;
        for (int i = 0; i < groupOfPart.length; i++) {
            if (somePart.test(i) && (lowest == 0 || groupOfPart[i] < lowest)) {
                lowest = groupOfPart[i];
            }
        }
        return lowest;
    }
}
