package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.Decided;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.safety.Tally;
import dev.hawser.server.store.log.Command;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides the prepared attempts of all groups during a recovery, and finds the commits that not all their groups have.
 *
 * <p>It does what the leaders would have done: a group that has not voted votes no, and the decision follows from the votes. If every log
 * has all that was committed, no other decision can have been made. If one has lost its yes, the attempt may have been confirmed.
 */
public final class OfflineVotes {
    private static final Denial NO_VOTE = Denial.of(Denial.Reason.ABANDONED);

    private final NavigableMap<Integer, OfflineGroup> groups;

    /**
     * Work that some of its groups know nothing of.
     *
     * @param time that of the commit, or 0 for an attempt that has been dropped
     */
    public record Unshared(TxId id, long time, List<Integer> knownTo, List<Integer> missingFrom) {}

    /** One group's part of an attempt that was aborted for lack of a vote, with the shares that it would have written. */
    public record Dropped(Unshared attempt, List<Integer> shares) {}

    /** Takes all data groups by number. */
    public OfflineVotes(NavigableMap<Integer, OfflineGroup> groups) {
        this.groups = groups;
    }

    /** Leaves nothing undecided, and returns the attempts that were aborted only because some group has no vote on them. */
    public List<Dropped> decideAll() {
        List<Dropped> dropped = new ArrayList<>();
        Map<Integer, List<Command>> commands = new TreeMap<>();
        groups.keySet().forEach(group -> commands.put(group, new ArrayList<>()));
        for (OfflineGroup group : groups.values()) {
            var voter = new Voter(group.number, group.state);
            for (Prepared prepared : group.state.undecided.all()) {
                var others = new Tally();
                List<Integer> silent = new ArrayList<>();
                for (int number : prepared.groups()) {
                    OfflineGroup other = groups.get(number);
                    Vote vote = other == null ? null : other.state.voteOn(prepared.id());
                    if (vote == null) {
                        silent.add(number);
                    } else if (number != group.number) {
                        others.add(number, vote);
                    }
                }
                if (!silent.isEmpty() && !others.isDenied() && others.reportedCommitTime() == 0) {
                    TxId id = prepared.id().id();
                    List<Integer> written = prepared.claims().stream()
                            .filter(claim -> claim.mode() != Claim.Mode.READ)
                            .map(Claim::share)
                            .toList();
                    dropped.add(new Dropped(unshared(id, 0, prepared.groups(), silent), written));
                }
                for (int number : silent) {
                    others.add(number, new Vote.No(NO_VOTE));
                    // The sender may repeat its attempt in the new cluster, where it must not pass.
                    commands.getOrDefault(number, new ArrayList<>()).add(new Command.Deny(prepared.id(), NO_VOTE));
                }
                Objects.requireNonNull(commands.get(group.number))
                        .add(Objects.requireNonNull(voter.decision(prepared, others)));
            }
        }
        commands.forEach(
                (group, its) -> Objects.requireNonNull(groups.get(group)).log(its));
        return dropped;
    }

    /** Returns the groups that lack the place in their log from which they told a partner what they had decided. */
    public Set<Integer> findShortLogs() {
        Set<Integer> lacking = new TreeSet<>();
        for (OfflineGroup group : groups.values()) {
            for (Decided word : group.state.ledger.partnersWords()) {
                Bookmark at = word.at();
                OfflineGroup speaker = groups.get(at.group());
                if (isLost(at)) {
                    lacking.add(at.group());
                    if (speaker != null && speaker.state.eras().at(speaker.index()) != at.era()) {
                        speaker.distrustTimes();
                    }
                }
            }
        }
        return lacking;
    }

    /**
     * Returns those of them that may lack commits which {@link #findTorn} cannot name. Either a partner forgot them before its checkpoint,
     * or the group has gone on and heard that their outcomes were delivered.
     */
    public Set<Integer> findUnnamedTears(Set<Integer> shortLogs) {
        Set<Integer> lacking = new TreeSet<>();
        for (OfflineGroup group : groups.values()) {
            group.wordsInCheckpoint.stream()
                    .map(Decided::at)
                    .filter(this::isLost)
                    .forEach(at -> lacking.add(at.group()));
            if (group.mayHaveGoneOn() && shortLogs.contains(group.number)) {
                lacking.add(group.number);
            }
        }
        return lacking;
    }

    private boolean isLost(Bookmark place) {
        OfflineGroup group = groups.get(place.group());
        return group == null || group.state.lacks(place);
    }

    /**
     * Tells whether the share may have a part of a commit after this time whose other parts were in other groups. It needs no outcome, so
     * it also holds for commits that are forgotten, and for shares that have moved.
     */
    public boolean mayShareCommitsAfter(ShareEntry share, long time) {
        GroupState state = Objects.requireNonNull(groups.get(share.group())).state;
        return (state.highestPartner != 0 || share.moves() > 0)
                && state.share(share.id()).lastWrite() > time;
    }

    /** Returns the remembered commits that some of their groups lack, by time. Nothing may be undecided. */
    public List<Unshared> findTorn() {
        long completeThrough = groups.values().stream()
                .mapToLong(OfflineGroup::completeThrough)
                .min()
                .orElseThrow();
        // A group that the directory has lost is complete through no time at all.
        boolean lacksGroups = groups.values().stream().anyMatch(group -> group.state.highestPartner > groups.lastKey());
        Map<TxId, Unshared> torn = new TreeMap<>();
        for (OfflineGroup group : groups.values()) {
            group.state.ledger.forEachSharedCommitAfter(lacksGroups ? 0 : completeThrough, commit -> {
                List<Integer> lacking = commit.groups().stream()
                        .filter(other -> other != group.number && lacks(other, commit.id(), commit.time()))
                        .toList();
                if (!lacking.isEmpty()) {
                    torn.put(commit.id(), unshared(commit.id(), commit.time(), commit.groups(), lacking));
                }
            });
        }
        return torn.values().stream()
                .sorted(Comparator.comparingLong(Unshared::time))
                .toList();
    }

    /** An id that has expired in a group can no longer commit there, so its commit has been applied and forgotten. */
    private boolean lacks(int number, TxId id, long time) {
        OfflineGroup group = groups.get(number);
        return group == null
                || (time > group.completeThrough()
                        && !group.state.ledger.hasExpired(id)
                        && group.state.ledger.commitTimeOf(id) == 0);
    }

    private static Unshared unshared(TxId id, long time, List<Integer> all, List<Integer> lacking) {
        Set<Integer> absent = Set.copyOf(lacking);
        return new Unshared(
                id, time, all.stream().filter(group -> !absent.contains(group)).toList(), lacking);
    }
}
