package dev.hawser.server.directory;

import dev.hawser.codegen.Wire.ByHand;
import dev.hawser.codegen.Wire.Family;
import dev.hawser.codegen.Wire.Fixed;
import dev.hawser.codegen.Wire.Kind;
import dev.hawser.codegen.Wire.Longer;
import dev.hawser.codegen.Wire.Reader;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.replication.log.Position;
import dev.hawser.server.directory.Provenance.Phase;
import dev.hawser.server.directory.ServerEntry.Standing;
import dev.hawser.server.shares.IdRanges;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A change to the directory, as group 0 logs it. One that a late copy could do harm with is logged inside an {@link Ordered}. */
@Family(
        value = Reader.LOG,
        byHand = {15, 16, 27, 28, 30, 40, 100})
public sealed interface Command extends Message {
    /** Returns the next state, or throws a {@link Refusal}. */
    DirectoryState applyTo(DirectoryState state);

    /** Returns the refusal that this has left in the state, if it is of a kind whose refusals are remembered. */
    default @Nullable Problem refusalIn(DirectoryState state) {
        return null;
    }

    /** Returns the command without its ticket. */
    default Command unwrapped() {
        return this instanceof Ordered order ? order.command() : this;
    }

    /** A command with the date at which the leader has proposed it, for the {@link Chronicle}. */
    @Kind(160)
    record Dated(Chronicle.Dating date, Command command) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            DirectoryState next = command.applyTo(state);
            Chronicle soFar =
                    state.chronicle().equals(Chronicle.NONE) ? Chronicle.beginningAt(date) : state.chronicle();
            return new DirectoryState(
                    next.directory(),
                    next.fencedThrough(),
                    next.orders(),
                    soFar.with(command, date, state.directory(), next.directory()));
        }

        @Override
        public @Nullable Problem refusalIn(DirectoryState state) {
            return command.refusalIn(state);
        }
    }

    /** Changes nothing. The leader answers with what the {@link Chronicle} has after a cluster time. */
    @Kind(161)
    record ReadChronicle(long after) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state;
        }
    }

    /** A command with the ticket by which it takes effect at most once, and never late. {@link Orders} has the rules. */
    @Kind(50)
    record Ordered(Ticket ticket, String subject, Command command) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            if (state.orders().decisionOn(ticket) != null) {
                return state;
            }
            state.orders().admit(this, state.directory().version());
            DirectoryState next = state;
            Problem refusal = null;
            try {
                next = command.applyTo(state);
            } catch (Refusal refused) {
                refusal = refused.problem();
                if (refusal.code() == Problem.Code.UNAVAILABLE) {
                    // That decides nothing, and the giver tries again with the same ticket.
                    throw refused;
                }
            }
            Directory directory = next.directory().version() > state.directory().version()
                    ? next.directory()
                    : next.directory().renumbered();
            var decision = new Orders.Decision(ticket.id(), directory.version(), subject, refusal);
            return new DirectoryState(
                    directory, next.fencedThrough(), state.orders().with(decision), state.chronicle());
        }

        @Override
        public @Nullable Problem refusalIn(DirectoryState state) {
            Orders.Decision decision = state.orders().decisionOn(ticket);
            return decision == null ? null : decision.refusal();
        }
    }

    /** Stands in for an order that a server would refuse, so that no other copy of that order is carried out afterwards. */
    @Kind(51)
    record Refuse(Problem problem) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            throw new Refusal(problem.code(), problem.text());
        }
    }

    /** Stands in for an order that has expired. Leaders' clocks differ, so the log must say that it has. */
    @Kind(52)
    record Expire(Ordered order) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            if (state.orders().decisionOn(order.ticket()) == null) {
                state.orders().admit(order, state.directory().version());
            }
            return new Ordered(order.ticket(), Orders.NO_SUBJECT, new Refuse(Orders.LAPSED)).applyTo(state);
        }

        @Override
        public @Nullable Problem refusalIn(DirectoryState state) {
            return order.refusalIn(state);
        }
    }

    /**
     * Takes over a leader's own copy, if the log has nothing as new: when the cluster is founded, and if group 0 has
     * started from old disks.
     */
    @Kind(1)
    record Adopt(DirectoryState adopted) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return adopted.directory().version() > state.directory().version()
                    ? new DirectoryState(adopted.directory(), Math.max(adopted.fencedThrough(), state.fencedThrough()))
                    : state;
        }
    }

    /** Comes before all other changes of a leader, and before each {@link CountGroups}. See {@link History}. */
    @Kind(41)
    record BeginEra(@Fixed long era) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.directory().with(state.directory().history().nextIn(era)));
        }
    }

    /** Keeps the ids born up to this time from committing in later groups alone. With a birth of 0 it only reads the directory. */
    @Kind(2)
    record Fence(long birth) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return new DirectoryState(
                    state.directory(), Math.max(state.fencedThrough(), birth), state.orders(), state.chronicle());
        }
    }

    /**
     * Creates those of the shares that are missing.
     *
     * @param restoredGenerations for each name, its generation in the backup that is being restored; or else empty
     * @param lostGroups those that seem to have no leader, and so get no share
     * @param filler see {@link ShareEntry#filler}
     */
    @Kind(3)
    record CreateShares(
            List<String> names,
            List<Long> restoredGenerations,
            List<Integer> lostGroups,
            @Longer(180) @Fixed long filler)
            implements Command {
        public CreateShares(List<String> names, List<Long> restoredGenerations) {
            this(names, restoredGenerations, List.of(), 0);
        }

        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            directory.provenance().admit(!restoredGenerations.isEmpty());
            for (String name : names) {
                ShareEntry earlier = directory.shares().get(name);
                if (earlier != null && earlier.deleting()) {
                    throw new Refusal(
                            Problem.Code.UNAVAILABLE, "an earlier share '" + name + "' is still being deleted");
                } else if (earlier == null) {
                    directory.readOnly().refuseIfOn("no share can be created");
                }
            }
            directory.quotas().admit(names, directory.shares());
            Map<String, Long> restored = new HashMap<>();
            for (int i = 0; i < Math.min(names.size(), restoredGenerations.size()); i++) {
                restored.put(names.get(i), restoredGenerations.get(i));
            }
            long next = directory.nextGeneration();
            List<Integer> groups = groupsOf(state.layout());
            return state.with(directory.with(directory
                    .shares()
                    .create(
                            names,
                            name -> restored.getOrDefault(name, next),
                            filler,
                            groups,
                            directory.placement(),
                            name -> homeOfNew(name, groups, directory))));
        }

        /** A share whose colocation is in a lost group begins elsewhere, where it can be used, and follows later. */
        private static int homeOfNew(String name, List<Integer> groups, Directory directory) {
            int home = directory.homeOf(name);
            return groups.contains(home) ? home : directory.indexes().homeOfNew(name);
        }

        private List<Integer> groupsOf(Layout layout) {
            List<Integer> all = layout.merges().isUnderWay() ? List.of(Merges.SURVIVOR) : layout.dataGroups();
            Set<Integer> lost = new HashSet<>(lostGroups);
            return lost.containsAll(all)
                    ? all
                    : all.stream().filter(group -> !lost.contains(group)).toList();
        }
    }

    /** Opens closed shares. No share is closed twice, and no id is used twice, so a late copy of this does no harm. */
    @Kind(181)
    record EndFilling(List<Integer> shares) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Shares all = state.directory().shares();
            all.requireNoneDiscarded(shares);
            return state.with(state.directory().with(all.withFiller(shares, 0)));
        }
    }

    /** Pins those of the shares that are closed for an import, or lets them lapse again, by giving them its other number. */
    @Kind(184)
    record SetFiller(List<Integer> shares, @Fixed long filler) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Shares all = state.directory().shares();
            all.requireNoneDiscarded(shares);
            return state.with(state.directory().with(all.withFiller(shares, filler)));
        }
    }

    /** Says that an import is alive, by giving one of its closed shares a new revision. */
    @Kind(182)
    record KeepFilling(@Fixed long filler) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Shares shares = state.directory().shares();
            return shares.filledBy(filler)
                    .findFirst()
                    .map(share -> state.with(state.directory().with(shares.with(List.of(share)))))
                    .orElse(state);
        }
    }

    /**
     * Discards all closed shares of an import, unless one has changed after this revision, or comes from an earlier cluster. A restore or a
     * recovery may have missed the opening of that, and so applications may have used it or refer to it.
     */
    @Kind(183)
    record LapseFilling(@Fixed long filler, long revision) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            state.directory().provenance().admit(false);
            state.directory().readOnly().refuseIfOn("no share can be deleted");
            Shares shares = state.directory().shares();
            List<ShareEntry> closed =
                    shares.filledBy(filler).filter(ShareEntry::mayLapse).toList();
            return shares.changedSince(revision).anyMatch(share -> share.filler() == filler)
                            || closed.stream().anyMatch(ShareEntry::isMoving)
                            || closed.stream().anyMatch(state.directory()::hasInherited)
                    ? state
                    : state.with(state.directory().with(shares.discarding(closed)));
        }
    }

    /** Changes nothing. The leader that proposes it has creations and deletions of shares wait a little, so that a backup finds a cut. */
    @Kind(29)
    record HoldShares() implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state;
        }
    }

    /** Adds a server, or notes its new address, roles or zone. */
    @Kind(4)
    record Register(Member member) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.layout().register(member));
        }
    }

    /** Notes which version a server's release speaks. The last such word of an upgrade switches the cluster. */
    @Kind(120)
    record Declare(Releases.Declaration word) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            return state.with(directory.with(directory.releases().with(word, state.layout())));
        }
    }

    /** Notes {@link Releases#shortOwnersEnd}, once. Only release 0.5.0 gives this command. */
    @Kind(210)
    record EndShortOwners(long time) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Releases releases = state.directory().releases();
            return releases.mayEndShortOwners()
                    ? state.with(state.directory().with(releases.endingShortOwnersAt(time)))
                    : state;
        }
    }

    /** Revokes tokens, and forgets the revocations that have expired by a time in seconds since 1970. */
    @Kind(121)
    record Revoke(
            Revocation revocation,
            @Fixed long expiredBy,
            @Longer(185) boolean passesLimit) implements Command {
        public static final int FIRST_VERSION_PAST_LIMIT = 12;

        public Revoke(Revocation revocation, long expiredBy) {
            this(revocation, expiredBy, false);
        }

        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            return state.with(directory.with(directory.revocations().with(revocation, expiredBy, passesLimit)));
        }

        /** Tells whether a directory with these revocations would take it. */
        public boolean fitsInto(Revocations recorded) {
            try {
                recorded.with(revocation, expiredBy, passesLimit);
                return true;
            } catch (Refusal refusal) {
                return false;
            }
        }
    }

    /** Drains a server, removes it, or takes either back. */
    @Kind(5)
    record SetStanding(int server, Standing standing) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Refusal.unless(standing != Standing.REMOVED, "a server leaves before it is removed");
            return state.with(state.layout().withStanding(server, standing));
        }
    }

    /** Takes over group 1's fences, as they were when that had logged that the cluster may grow to so many groups. */
    @Kind(58)
    record RecallFences(long birth, int groups) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return new Fence(birth).applyTo(state);
        }
    }

    /** Changes nothing. The leader begins an era before it, which voids group 1's answers, and then tells that group the highest number. */
    @Kind(226)
    record CountGroups() implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state;
        }
    }

    /** A command that may add groups, for which the directory's leader must first prepare group 1. */
    sealed interface Growth extends Command {
        /** Returns how many groups hold shares afterwards. */
        int groups();
    }

    /** Adds groups until that many hold shares. Whoever wants that no longer wants them to stay merged. */
    @Kind(6)
    record GrowTo(int groups) implements Growth {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            int count = state.layout().groupCount();
            Refusal.unless(groups >= count, "the cluster has %d groups, and only 'hawser merge' removes any", count);
            state.layout().merges().refuseIfUnderWay("none can be added");
            StoreSet stores = state.layout().storeSet();
            // The logs of folder format 5 have growth without a set of stores.
            if (groups > count && stores.version() > 0 && stores.members().isEmpty()) {
                throw new Refusal(Problem.Code.UNAVAILABLE, "the stores have yet to take over the time of group 1");
            }
            // A new group would take writes until it had heard, and a share could move there meanwhile.
            state.directory().readOnly().refuseIfOn("no group can be added");
            long era = state.directory().history().bookmark().era();
            return state.with(state.layout()
                    .growTo(groups, state.fencedThrough(), era)
                    .with(state.layout().splits().withoutHold()));
        }
    }

    /** Begins, at a cluster time, to give some of a group's shares to another, which it may have to add. See {@link Splits}. */
    @Kind(106)
    record BeginSplit(int groups, int from, int to, IdRanges shares, String reason, long time) implements Growth {
        /** Throws a {@link Refusal} if no split may begin at that time. */
        public static void admit(Directory directory, long time) {
            Layout layout = directory.layout();
            Refusal.unless(
                    !layout.merges().isUnderWay() && time >= layout.splits().heldUntil(),
                    "an operator has merged the groups within a day; 'hawser grow' allows splits again");
            Refusal.unless(
                    !layout.splits().isUnderWay() && directory.shares().moving().isEmpty(), "other shares are moving");
            Refusal.unless(directory.provenance().phase() == Phase.SERVING, "a backup is being restored");
            directory.readOnly().refuseIfOn("no group can be added");
        }

        @Override
        public DirectoryState applyTo(DirectoryState state) {
            admit(state.directory(), time);
            DirectoryState grown = new GrowTo(groups).applyTo(state);
            Layout layout = grown.layout();
            Refusal.unless(layout.dataGroups().containsAll(List.of(from, to)), "the groups have changed meanwhile");
            var split = new Splits.Split(from, to, shares.size(), reason);
            Directory directory = state.directory();
            Colocations following = directory
                    .colocations()
                    .following(
                            directory.shares().stream().filter(share -> shares.contains(share.id())), from, to, layout);
            return state.with(
                    directory.with(following).with(layout.with(layout.splits().beginning(split, shares))));
        }
    }

    /** Starts the next moves of a split. A share stays where it is if it can no longer leave, or if its move is called off. */
    @Kind(107)
    record ContinueSplit() implements Command {
        /** The source is short of time, and the shares that are moving take memory twice. */
        private static final int MAX_MOVING_SHARES = 8;

        public static boolean isDue(Directory directory) {
            Splits splits = directory.layout().splits();
            return splits.isUnderWay()
                    && directory.layout().group(splits.latest().get(0).to()).led()
                    && directory.shares().moving().size() < MAX_MOVING_SHARES;
        }

        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            if (!isDue(directory)) {
                return state;
            }
            Splits splits = state.layout().splits();
            Splits.Split split = splits.latest().get(0);
            Shares all = directory.shares();
            List<ShareEntry> next = all.stream()
                    .filter(share -> splits.waiting().contains(share.id()))
                    .limit(MAX_MOVING_SHARES - all.moving().size())
                    .toList();
            List<ShareEntry> moving = next.stream()
                    .filter(share -> share.group() == split.from() && directory.mayLeaveInSplit(share))
                    .map(share -> share.moving(split.to(), false))
                    .toList();
            IdRanges left = splits.waiting()
                    .minus(all.deleted())
                    .minus(IdRanges.of(next.stream().map(ShareEntry::id).toList()));
            return state.with(moving.isEmpty() ? directory : directory.with(all.with(moving)))
                    .with(state.layout().with(splits.waitingFor(left)));
        }
    }

    /**
     * Begins to change the set of stores, unless things have changed since that was planned in this version of it.
     *
     * @param keepers some of the stores, or none for all of them
     */
    @Kind(80)
    record ChangeStores(
            int version, List<Integer> stores, @Longer(82) List<Integer> keepers) implements Command {
        public ChangeStores(int version, List<Integer> stores) {
            this(version, stores, List.of());
        }

        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Layout layout = state.layout();
            StoreSet set = layout.storeSet();
            boolean possible = set.version() == version
                    && !set.isChanging()
                    && stores.stream().noneMatch(layout::isRemoved)
                    && (!stores.isEmpty() || layout.groupCount() == 1);
            return possible
                    ? state.with(layout.with(set.changingTo(stores, keepers.isEmpty() ? stores : keepers)))
                    : state;
        }
    }

    /** Says how many of the stores should answer time rounds. */
    @Kind(83)
    record WantKeepers(int count) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Refusal.unless(
                    count >= Keepers.LEAST_COUNT && count <= Layout.MAX_SERVERS,
                    "a cluster has from %d to %d time keepers",
                    Keepers.LEAST_COUNT,
                    Layout.MAX_SERVERS);
            StoreSet set = state.layout().storeSet();
            return state.with(state.layout().with(set.with(set.keepers().wanting(count))));
        }
    }

    /** Ends that change, as so many groups have logged its version, with this highest time. It lapses if a group has been added since. */
    @Kind(81)
    record SettleStores(int version, int groups, long time) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Layout layout = state.layout();
            return layout.storeSet().version() == version && layout.highestGroup() == groups
                    ? state.with(layout.with(layout.storeSet().settledAt(time)))
                    : state;
        }
    }

    /** Has the cluster refuse writes, or take them again. */
    @Kind(90)
    record SetReadOnly(ReadOnly order) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            long orderedAt =
                    Math.max(order.orderedAt(), state.directory().readOnly().orderedAt() + 1);
            return state.with(state.directory().with(new ReadOnly(order.on(), orderedAt)));
        }
    }

    /** Orders an index, at a cluster time. The groups then build it by themselves. */
    @Kind(91)
    record CreateIndex(IndexDefinition index, long time) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            return state.with(directory.with(directory.indexes().with(index, time, directory)));
        }
    }

    @Kind(92)
    record DropIndex(String name, long time) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.directory().with(state.directory().indexes().without(name, time)));
        }
    }

    /** Says which shares belong together. Those that are elsewhere then move by {@link Gather}. */
    @Kind(230)
    record Colocate(Colocation colocation) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            return state.with(directory.with(directory.colocations().with(colocation, directory)));
        }
    }

    @Kind(231)
    record DropColocation(String name) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(
                    state.directory().with(state.directory().colocations().without(name)));
        }
    }

    @Kind(240)
    record SetQuota(Quota quota) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.directory().with(state.directory().quotas().with(quota)));
        }
    }

    /** Removes the quota that has the same pattern. */
    @Kind(241)
    record DropQuota(Quota named) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.directory().with(state.directory().quotas().without(named)));
        }
    }

    /** Starts to move those of the shares home that are strays, and at rest. */
    @Kind(232)
    record Gather(List<Integer> shares) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            List<ShareEntry> moving = shares.stream()
                    .map(directory.shares()::get)
                    .filter(Objects::nonNull)
                    .filter(share -> !share.isMoving() && directory.isStray(share))
                    .map(share -> share.moving(directory.homeOf(share.name()), false))
                    .toList();
            return directory.mayGather() && !moving.isEmpty()
                    ? state.with(directory.with(directory.shares().with(moving)))
                    : state;
        }
    }

    /** Starts to move a replica, unless things have changed since the move was planned. */
    @Kind(7)
    record Move(int group, int from, int to) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            GroupEntry entry = state.layout().group(group);
            boolean possible = entry.wanted().contains(from)
                    && !entry.wanted().contains(to)
                    && !entry.leaving().contains(to)
                    && state.layout().activeStores().contains(to);
            return possible ? state.with(entry.replacing(from, to)) : state;
        }
    }

    /** Names the server that should lead a group. */
    @Kind(8)
    record Prefer(int group, int leader) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.layout().group(group).preferring(leader));
        }
    }

    /** A group's leader says that the group has exactly the voters that this move wanted, as of a committed position. */
    @Kind(9)
    record Settle(int group, int move, Position reached) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            GroupEntry entry = state.layout().group(group);
            return entry.move() == move ? state.with(entry.settled(reached)) : state;
        }
    }

    /** A founder of an added group is about to start its replica. It is refused unless that is the first time. */
    @Kind(53)
    record StartFirst(int group, int server) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            GroupEntry entry = state.layout().group(group);
            Refusal.unless(entry.unstarted().contains(server), "server %d may have run group %d before", server, group);
            return state.with(entry.startedBy(List.of(server)));
        }
    }

    /** A server says that it has discarded its replica. */
    @Kind(10)
    record Release(int group, int server) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.layout().group(group).releasedBy(server));
        }
    }

    /**
     * Closes an unused cluster to all but the process that restores a backup, and moves its time past the backup's. While that backup is
     * being restored it changes nothing, and afterwards it is refused.
     */
    @Kind(11)
    record BeginRestore(@Fixed long backup, long time) implements Command {
        /** Over 30,000 years, and still far from overflow. */
        private static final long MAX_TIME = 1L << 60;

        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            var restoring = new Provenance(Phase.RESTORING, backup, time);
            Refusal.unless(time < MAX_TIME, "no backup has the time %d", time);
            Refusal.unless(backup != 0, "no backup has the number 0");
            Provenance before = directory.provenance();
            if (before.isRestoring(backup)) {
                return state;
            }
            // The run that finished it may never have heard so.
            Refusal.unless(
                    before.backup() != backup,
                    "the restore of this backup has already finished, and the cluster is open;"
                            + " a cluster that already has shares cannot be taken back to a backup");
            Refusal.unless(
                    directory.mayBeRestored(),
                    "this cluster already has shares, or has been restored; make a new one with 'hawser init --for-restore'");
            // It may have said that an id wrote nothing, and the backup may hold that id's commit.
            Refusal.unless(
                    before.phase() != Phase.SERVING || state.fencedThrough() == 0,
                    "applications have already asked this cluster about their transactions; make a new one with 'hawser init --for-restore'");
            return state.with(directory.with(restoring));
        }
    }

    /** Opens a restored cluster to everyone, at a cluster time. That is 0 in version 8. */
    @Kind(12)
    record FinishRestore(@Fixed long backup, @Longer(170) long time) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Provenance provenance = state.directory().provenance();
            Refusal.unless(backup != 0 && provenance.backup() == backup, "this backup is not being restored here");
            return provenance.phase() == Phase.SERVING
                    ? state
                    : state.with(state.directory()
                            .with(new Provenance(Phase.SERVING, backup, provenance.startTime(), null, time)));
        }
    }

    /** Opens to everyone the shares that a recovery has closed. */
    @Kind(95)
    record OpenClosedShares() implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(
                    state.directory().with(state.directory().provenance().withoutClosedShares()));
        }
    }

    /** Notes that somebody is about to be given a ticket to delete a share, unless that has been noted. */
    @Kind(22)
    record AskDelete(int share, long time) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Shares shares = state.directory().shares();
            ShareEntry entry = shares.get(share);
            return entry != null && entry.deletionAskedAt() == 0
                    ? state.with(state.directory().with(shares.with(entry.withDeletionAskedAt(Math.max(1, time)))))
                    : state;
        }
    }

    /** Takes that note away. It is only logged as an order on the share's name, which makes all those tickets lapse. */
    @Kind(23)
    record CallOffDelete(int share) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Shares shares = state.directory().shares();
            ShareEntry entry = shares.get(share);
            return entry != null && !entry.deleting()
                    ? state.with(state.directory().with(shares.with(entry.withDeletionAskedAt(0))))
                    : state;
        }
    }

    /** Decides to delete a share. There is no way back, and whoever leads the directory sees it through. */
    @Kind(20)
    record BeginDelete(int share) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            state.directory().provenance().admit(false);
            Shares shares = state.directory().shares();
            ShareEntry entry = shares.get(share);
            if (entry == null) {
                Refusal.unless(shares.deleted().contains(share), "no share has ever had the id %d", share);
                return state;
            }
            if (!entry.deleting()) {
                state.directory().readOnly().refuseIfOn("no share can be deleted");
            }
            if (entry.isMoving()) {
                throw new Refusal(
                        Problem.Code.UNAVAILABLE,
                        "'" + entry.name() + "' is moving, and can be deleted once that has ended");
            }
            boolean discards = entry.isClosed()
                    && !entry.deleting()
                    && state.directory().releases().version() >= Shares.FIRST_VERSION_WITH_DISCARDS;
            return state.with(state.directory()
                    .with(discards ? shares.discarding(List.of(entry)) : shares.with(entry.beingDeleted())));
        }
    }

    /** Frees the name of a share whose group has logged its deletion. */
    @Kind(21)
    record FinishDelete(int share) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Shares shares = state.directory().shares();
            ShareEntry entry = shares.get(share);
            return entry != null && entry.deleting()
                    ? state.with(state.directory().with(shares.without(entry)))
                    : state;
        }
    }

    /**
     * Starts to move a share. The two groups' leaders then carry the move out. Moving a share to its own group calls off the move that
     * is under way.
     */
    @Kind(13)
    record MoveShare(int share, int from, int to) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {

            Directory directory = state.directory();
            ShareEntry entry = directory.shares().get(share);
            List<Integer> groups = state.layout().dataGroups();
            Refusal.unless(groups.contains(to), "shares live in groups %s", groups);
            if (to != Merges.SURVIVOR) {
                state.layout().merges().refuseIfUnderWay("shares move only to group 1");
            }
            if (entry == null || entry.deleting()) {
                throw new Refusal(Problem.Code.NO_SUCH_SHARE, "the share has been deleted");
            }
            directory.indexes().admit(entry.name(), to);
            boolean stays = entry.group() == to;
            Colocation colocation = directory.colocations().of(entry.name());
            // A restore must bring the shares of a unique index together before it orders that.
            if (colocation != null && !stays && directory.provenance().phase() == Phase.SERVING) {
                Refusal.unless(
                        to == Colocations.homeOf(colocation, state.layout()),
                        "'%s' belongs to the colocation '%s'; move all of that with 'hawser colocate set --group', or drop it",
                        entry.name(),
                        colocation.name());
            }
            Refusal.unless(
                    entry.movingTo() != to || !entry.callingOff(),
                    "the move of '%s' to group %d is being called off; order it again when that has ended",
                    entry.name(),
                    to);
            if (entry.movingTo() == to || (stays && !entry.isMoving())) {
                return state;
            }
            Refusal.unless(
                    stays || !entry.isMoving(), "'%s' is still moving to group %d", entry.name(), entry.movingTo());
            ShareEntry next = stays ? entry.moving(entry.movingTo(), true) : entry.moving(to, false);
            return state.with(directory.with(directory.shares().with(next)));
        }
    }

    /** A group's leader says that this move has left the share with its group: it has arrived, or has been called off. */
    @Kind(14)
    record EndMove(int share, int move, int group) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            ShareEntry entry = directory.shares().get(share);
            return entry != null && entry.isMoving() && entry.moves() + 1 == move
                    ? state.with(directory.with(directory.shares().with(entry.afterMove(group))))
                    : state;
        }
    }

    /** The directory's steps in a merge of all data groups. See {@link Merges}. */
    sealed interface MergeStep extends Command {
        /** Begins a merge, unless one is under way or there is only one data group. No group splits before that cluster time. */
        @Kind(105)
        record Begin(long splitsHeldUntil) implements MergeStep {
            @Override
            public DirectoryState applyTo(DirectoryState state) {
                state.directory().indexes().admitMerge();
                Layout layout = state.layout().with(Splits.heldUntil(splitsHeldUntil));
                return state.with(
                        layout.merges().isUnderWay() || layout.groupCount() == 1
                                ? layout
                                : layout.in(Merges.Phase.MOVING_SHARES));
            }
        }

        /** Begins no further moves. The shares that have moved stay where they are. */
        @Kind(101)
        record CallOff() implements MergeStep {
            @Override
            public DirectoryState applyTo(DirectoryState state) {
                Refusal.unless(
                        state.layout().merges().phase() != Merges.Phase.RETIRING_GROUPS,
                        "all shares have moved, so it is too late to call the merge off; 'hawser grow' can add groups once it has ended");
                return state.with(state.layout().in(Merges.Phase.NONE));
            }
        }

        /** Starts to move those of the shares to the survivor that are at rest in another group. */
        @Kind(102)
        record MoveShares(List<Integer> shares) implements MergeStep {
            @Override
            public DirectoryState applyTo(DirectoryState state) {
                Shares all = state.directory().shares();
                List<ShareEntry> moving = shares.stream()
                        .map(all::get)
                        .filter(Objects::nonNull)
                        .filter(share -> share.group() != Merges.SURVIVOR && !share.isMoving() && !share.deleting())
                        .map(share -> share.moving(Merges.SURVIVOR, false))
                        .toList();
                return state.layout().merges().phase() == Merges.Phase.MOVING_SHARES && !moving.isEmpty()
                        ? state.with(state.directory().with(all.with(moving)))
                        : state;
            }
        }

        /** Lets the other groups end their logs, if every share is at rest in the survivor. There is no way back from this. */
        @Kind(103)
        record EndGroups() implements MergeStep {
            @Override
            public DirectoryState applyTo(DirectoryState state) {
                boolean isDue = state.layout().merges().phase() == Merges.Phase.MOVING_SHARES
                        && state.directory().shares().stream()
                                .allMatch(share -> share.group() == Merges.SURVIVOR && !share.isMoving());
                return isDue ? state.with(state.layout().in(Merges.Phase.RETIRING_GROUPS)) : state;
            }
        }

        /** The survivor says that it has logged a group's final state. The last of these ends the merge. */
        @Kind(104)
        record Retire(int group) implements MergeStep {
            @Override
            public DirectoryState applyTo(DirectoryState state) {
                Layout layout = state.layout();
                return layout.merges().phase() == Merges.Phase.RETIRING_GROUPS && !layout.isRetired(group)
                        ? state.with(layout.retiring(group))
                        : state;
            }
        }
    }

    /** A command that only old logs hold. See {@link PastForces} and {@link PastBalancing}. */
    @ByHand
    record Retired(UnaryOperator<DirectoryState> replay) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return replay.apply(state);
        }

        @Override
        public void write(ByteWriter out) {
            throw new UnsupportedOperationException("a retired command is never logged again");
        }
    }

    @Override
    default void write(ByteWriter out) {
        CommandCodec.write(this, out);
    }

    static Command read(ByteReader in) {
        return CommandCodec.read(in);
    }

    /** Reads the commands that only earlier releases have logged. */
    static Command readByHand(int kind, ByteReader in) {
        return switch (kind) {
            case 15, 16 -> PastBalancing.read(kind, in);
            case 100 -> new MergeStep.Begin(0);
            default -> PastForces.read(kind, in);
        };
    }
}
