package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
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

        @Override
        public void write(ByteWriter out) {
            date.write(out.writeByte(160));
            command.write(out);
        }
    }

    /** Changes nothing. The leader answers with what the {@link Chronicle} has after a cluster time. */
    record ReadChronicle(long after) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(161).writeVarint(after);
        }
    }

    /** A command with the ticket by which it takes effect at most once, and never late. {@link Orders} has the rules. */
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

        @Override
        public void write(ByteWriter out) {
            ticket.write(out.writeByte(50));
            command.write(out.writeString(subject));
        }
    }

    /** Stands in for an order that a server would refuse, so that no other copy of that order is carried out afterwards. */
    record Refuse(Problem problem) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            throw new Refusal(problem.code(), problem.text());
        }

        @Override
        public void write(ByteWriter out) {
            problem.write(out.writeByte(51));
        }
    }

    /** Stands in for an order that has expired. Leaders' clocks differ, so the log must say that it has. */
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

        @Override
        public void write(ByteWriter out) {
            order.ticket().write(out.writeByte(52));
            order.command().write(out.writeString(order.subject()));
        }
    }

    /**
     * Takes over a leader's own copy, if the log has nothing as new: when the cluster is founded, and if group 0 has
     * started from old disks.
     */
    record Adopt(DirectoryState adopted) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return adopted.directory().version() > state.directory().version()
                    ? new DirectoryState(adopted.directory(), Math.max(adopted.fencedThrough(), state.fencedThrough()))
                    : state;
        }

        @Override
        public void write(ByteWriter out) {
            adopted.write(out.writeByte(1));
        }
    }

    /** Comes before all other changes of a leader, and before each {@link CountGroups}. See {@link History}. */
    record BeginEra(long era) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.directory().with(state.directory().history().nextIn(era)));
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(41).writeLong(era);
        }
    }

    /** Keeps the ids born up to this time from committing in later groups alone. With a birth of 0 it only reads the directory. */
    record Fence(long birth) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return new DirectoryState(
                    state.directory(), Math.max(state.fencedThrough(), birth), state.orders(), state.chronicle());
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(2).writeVarint(birth);
        }
    }

    /**
     * Creates those of the shares that are missing.
     *
     * @param restoredGenerations for each name, its generation in the backup that is being restored; or else empty
     * @param lostGroups those that seem to have no leader, and so get no share
     * @param filler see {@link ShareEntry#filler}
     */
    record CreateShares(List<String> names, List<Long> restoredGenerations, List<Integer> lostGroups, long filler)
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
            Map<String, Long> restored = new HashMap<>();
            for (int i = 0; i < Math.min(names.size(), restoredGenerations.size()); i++) {
                restored.put(names.get(i), restoredGenerations.get(i));
            }
            long next = directory.nextGeneration();
            return state.with(directory.with(directory
                    .shares()
                    .create(
                            names,
                            name -> restored.getOrDefault(name, next),
                            filler,
                            groupsOf(state.layout()),
                            directory.placement(),
                            directory.indexes())));
        }

        private List<Integer> groupsOf(Layout layout) {
            List<Integer> all = layout.merges().isUnderWay() ? List.of(Merges.SURVIVOR) : layout.dataGroups();
            Set<Integer> lost = new HashSet<>(lostGroups);
            return lost.containsAll(all)
                    ? all
                    : all.stream().filter(group -> !lost.contains(group)).toList();
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(filler == 0 ? 3 : 180).writeStrings(names);
            out.writeList(restoredGenerations, (Long generation, ByteWriter list) -> list.writeVarint(generation));
            out.writeList(lostGroups, (Integer group, ByteWriter list) -> list.writeVarint(group));
            if (filler != 0) {
                out.writeLong(filler);
            }
        }
    }

    /** Opens closed shares. No share is closed twice, and no id is used twice, so a late copy of this does no harm. */
    record EndFilling(List<Integer> shares) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.directory().with(state.directory().shares().reopening(shares)));
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(181).writeInts(shares);
        }
    }

    /** Changes nothing. The leader that proposes it has creations and deletions of shares wait a little, so that a backup finds a cut. */
    record HoldShares() implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(29);
        }
    }

    /** Adds a server, or notes its new address, roles or zone. */
    record Register(Member member) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.layout().register(member));
        }

        @Override
        public void write(ByteWriter out) {
            member.write(out.writeByte(4));
        }
    }

    /** Notes which version a server's release speaks. The last such word of an upgrade switches the cluster. */
    record Declare(Releases.Declaration word) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            return state.with(directory.with(directory.releases().with(word, state.layout())));
        }

        @Override
        public void write(ByteWriter out) {
            word.write(out.writeByte(120));
        }
    }

    /** Notes {@link Releases#shortOwnersEnd}, once. Only release 0.5.0 gives this command. */
    record EndShortOwners(long time) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Releases releases = state.directory().releases();
            return releases.mayEndShortOwners()
                    ? state.with(state.directory().with(releases.endingShortOwnersAt(time)))
                    : state;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(210).writeVarint(time);
        }
    }

    /** Revokes tokens, and forgets the revocations that have expired by a time in seconds since 1970. */
    record Revoke(Revocation revocation, long expiredBy) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            return state.with(directory.with(directory.revocations().with(revocation, expiredBy)));
        }

        /** Tells whether a directory with these revocations would take it. */
        public boolean fitsInto(Revocations recorded) {
            try {
                recorded.with(revocation, expiredBy);
                return true;
            } catch (Refusal refusal) {
                return false;
            }
        }

        @Override
        public void write(ByteWriter out) {
            revocation.write(out.writeByte(121));
            out.writeLong(expiredBy);
        }
    }

    /** Drains a server, removes it, or takes either back. */
    record SetStanding(int server, Standing standing) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Refusal.unless(standing != Standing.REMOVED, "a server leaves before it is removed");
            return state.with(state.layout().withStanding(server, standing));
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(5).writeVarint(server).writeEnum(standing);
        }
    }

    /** Takes over group 1's fences, as they were when that had logged that the cluster may grow to so many groups. */
    record RecallFences(long birth, int groups) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return new Fence(birth).applyTo(state);
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(58).writeVarint(birth).writeVarint(groups);
        }
    }

    /** Changes nothing. The leader begins an era before it, which voids group 1's answers, and then tells that group the highest number. */
    record CountGroups() implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(226);
        }
    }

    /** A command that may add groups, for which the directory's leader must first prepare group 1. */
    sealed interface Growth extends Command {
        /** Returns how many groups hold shares afterwards. */
        int groups();
    }

    /** Adds groups until that many hold shares. Whoever wants that no longer wants them to stay merged. */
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

        @Override
        public void write(ByteWriter out) {
            out.writeByte(6).writeVarint(groups);
        }
    }

    /** Begins, at a cluster time, to give some of a group's shares to another, which it may have to add. See {@link Splits}. */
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
            return state.with(layout.with(layout.splits().beginning(split, shares)));
        }

        @Override
        public void write(ByteWriter out) {
            shares.write(
                    out.writeByte(106).writeVarint(groups).writeVarint(from).writeVarint(to));
            out.writeString(reason).writeVarint(time);
        }
    }

    /** Starts the next moves of a split. A share stays where it is if it can no longer leave, or if its move is called off. */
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

        @Override
        public void write(ByteWriter out) {
            out.writeByte(107);
        }
    }

    /** Begins to change the set of stores, unless things have changed since that was planned in this version of it. */
    record ChangeStores(int version, List<Integer> stores) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Layout layout = state.layout();
            StoreSet set = layout.storeSet();
            boolean possible = set.version() == version
                    && !set.isChanging()
                    && stores.stream().noneMatch(layout::isRemoved)
                    && (!stores.isEmpty() || layout.groupCount() == 1);
            return possible ? state.with(layout.with(set.changingTo(stores))) : state;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(80).writeVarint(version).writeInts(stores);
        }
    }

    /** Ends that change, as so many groups have logged its version, with this highest time. It lapses if a group has been added since. */
    record SettleStores(int version, int groups, long time) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Layout layout = state.layout();
            return layout.storeSet().version() == version && layout.highestGroup() == groups
                    ? state.with(layout.with(layout.storeSet().settledAt(time)))
                    : state;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(81).writeVarint(version).writeVarint(groups).writeVarint(time);
        }
    }

    /** Has the cluster refuse writes, or take them again. */
    record SetReadOnly(ReadOnly order) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            long orderedAt =
                    Math.max(order.orderedAt(), state.directory().readOnly().orderedAt() + 1);
            return state.with(state.directory().with(new ReadOnly(order.on(), orderedAt)));
        }

        @Override
        public void write(ByteWriter out) {
            order.write(out.writeByte(90));
        }
    }

    /** Orders an index, at a cluster time. The groups then build it by themselves. */
    record CreateIndex(IndexDefinition index, long time) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            return state.with(directory.with(directory.indexes().with(index, time, directory)));
        }

        @Override
        public void write(ByteWriter out) {
            index.write(out.writeByte(91));
            out.writeVarint(time);
        }
    }

    record DropIndex(String name, long time) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.directory().with(state.directory().indexes().without(name, time)));
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(92).writeString(name).writeVarint(time);
        }
    }

    /** Starts to move a replica, unless things have changed since the move was planned. */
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

        @Override
        public void write(ByteWriter out) {
            out.writeByte(7).writeVarint(group).writeVarint(from).writeVarint(to);
        }
    }

    /** Names the server that should lead a group. */
    record Prefer(int group, int leader) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.layout().group(group).preferring(leader));
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(8).writeVarint(group).writeVarint(leader);
        }
    }

    /** A group's leader says that the group has exactly the voters that this move wanted, as of a committed position. */
    record Settle(int group, int move, Position reached) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            GroupEntry entry = state.layout().group(group);
            return entry.move() == move ? state.with(entry.settled(reached)) : state;
        }

        @Override
        public void write(ByteWriter out) {
            reached.write(out.writeByte(9).writeVarint(group).writeVarint(move));
        }
    }

    /** A founder of an added group is about to start its replica. It is refused unless that is the first time. */
    record StartFirst(int group, int server) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            GroupEntry entry = state.layout().group(group);
            Refusal.unless(entry.unstarted().contains(server), "server %d may have run group %d before", server, group);
            return state.with(entry.startedBy(List.of(server)));
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(53).writeVarint(group).writeVarint(server);
        }
    }

    /** A server says that it has discarded its replica. */
    record Release(int group, int server) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(state.layout().group(group).releasedBy(server));
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(10).writeVarint(group).writeVarint(server);
        }
    }

    /**
     * Closes an unused cluster to all but the process that restores a backup, and moves its time past the backup's. While that backup is
     * being restored it changes nothing, and afterwards it is refused.
     */
    record BeginRestore(long backup, long time) implements Command {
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

        @Override
        public void write(ByteWriter out) {
            out.writeByte(11).writeLong(backup).writeVarint(time);
        }
    }

    /** Opens a restored cluster to everyone, at a cluster time. That is 0 in version 8. */
    record FinishRestore(long backup, long time) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Provenance provenance = state.directory().provenance();
            Refusal.unless(backup != 0 && provenance.backup() == backup, "this backup is not being restored here");
            return provenance.phase() == Phase.SERVING
                    ? state
                    : state.with(state.directory()
                            .with(new Provenance(Phase.SERVING, backup, provenance.startTime(), null, time)));
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(time == 0 ? 12 : 170).writeLong(backup);
            if (time != 0) {
                out.writeVarint(time);
            }
        }
    }

    /** Opens to everyone the shares that a recovery has closed. */
    record OpenClosedShares() implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            return state.with(
                    state.directory().with(state.directory().provenance().withoutClosedShares()));
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(95);
        }
    }

    /** Notes that somebody is about to be given a ticket to delete a share, unless that has been noted. */
    record AskDelete(int share, long time) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Shares shares = state.directory().shares();
            ShareEntry entry = shares.get(share);
            return entry != null && entry.deletionAskedAt() == 0
                    ? state.with(state.directory().with(shares.with(entry.withDeletionAskedAt(Math.max(1, time)))))
                    : state;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(22).writeVarint(share).writeVarint(time);
        }
    }

    /** Takes that note away. It is only logged as an order on the share's name, which makes all those tickets lapse. */
    record CallOffDelete(int share) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Shares shares = state.directory().shares();
            ShareEntry entry = shares.get(share);
            return entry != null && !entry.deleting()
                    ? state.with(state.directory().with(shares.with(entry.withDeletionAskedAt(0))))
                    : state;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(23).writeVarint(share);
        }
    }

    /** Decides to delete a share. There is no way back, and whoever leads the directory sees it through. */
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
            return state.with(state.directory().with(shares.with(entry.beingDeleted())));
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(20).writeVarint(share);
        }
    }

    /** Frees the name of a share whose group has logged its deletion. */
    record FinishDelete(int share) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Shares shares = state.directory().shares();
            ShareEntry entry = shares.get(share);
            return entry != null && entry.deleting()
                    ? state.with(state.directory().with(shares.without(entry)))
                    : state;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(21).writeVarint(share);
        }
    }

    /**
     * Starts to move a share. The two groups' leaders then carry the move out. Moving a share to its own group calls off the move that
     * is under way.
     */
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

        @Override
        public void write(ByteWriter out) {
            out.writeByte(13).writeVarint(share).writeVarint(from).writeVarint(to);
        }
    }

    /** A group's leader says that this move has left the share with its group: it has arrived, or has been called off. */
    record EndMove(int share, int move, int group) implements Command {
        @Override
        public DirectoryState applyTo(DirectoryState state) {
            Directory directory = state.directory();
            ShareEntry entry = directory.shares().get(share);
            return entry != null && entry.isMoving() && entry.moves() + 1 == move
                    ? state.with(directory.with(directory.shares().with(entry.afterMove(group))))
                    : state;
        }

        @Override
        public void write(ByteWriter out) {
            out.writeByte(14).writeVarint(share).writeVarint(move).writeVarint(group);
        }
    }

    /** The directory's steps in a merge of all data groups. See {@link Merges}. */
    sealed interface MergeStep extends Command {
        /** Begins a merge, unless one is under way or there is only one data group. No group splits before that cluster time. */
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

            @Override
            public void write(ByteWriter out) {
                out.writeByte(105).writeVarint(splitsHeldUntil);
            }
        }

        /** Begins no further moves. The shares that have moved stay where they are. */
        record CallOff() implements MergeStep {
            @Override
            public DirectoryState applyTo(DirectoryState state) {
                Refusal.unless(
                        state.layout().merges().phase() != Merges.Phase.RETIRING_GROUPS,
                        "all shares have moved, so it is too late to call the merge off; 'hawser grow' can add groups once it has ended");
                return state.with(state.layout().in(Merges.Phase.NONE));
            }

            @Override
            public void write(ByteWriter out) {
                out.writeByte(101);
            }
        }

        /** Starts to move those of the shares to the survivor that are at rest in another group. */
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

            @Override
            public void write(ByteWriter out) {
                out.writeByte(102).writeInts(shares);
            }
        }

        /** Lets the other groups end their logs, if every share is at rest in the survivor. There is no way back from this. */
        record EndGroups() implements MergeStep {
            @Override
            public DirectoryState applyTo(DirectoryState state) {
                boolean isDue = state.layout().merges().phase() == Merges.Phase.MOVING_SHARES
                        && state.directory().shares().stream()
                                .allMatch(share -> share.group() == Merges.SURVIVOR && !share.isMoving());
                return isDue ? state.with(state.layout().in(Merges.Phase.RETIRING_GROUPS)) : state;
            }

            @Override
            public void write(ByteWriter out) {
                out.writeByte(103);
            }
        }

        /** The survivor says that it has logged a group's final state. The last of these ends the merge. */
        record Retire(int group) implements MergeStep {
            @Override
            public DirectoryState applyTo(DirectoryState state) {
                Layout layout = state.layout();
                return layout.merges().phase() == Merges.Phase.RETIRING_GROUPS && !layout.isRetired(group)
                        ? state.with(layout.retiring(group))
                        : state;
            }

            @Override
            public void write(ByteWriter out) {
                out.writeByte(104).writeVarint(group);
            }
        }
    }

    /** A command that only old logs hold. See {@link PastForces} and {@link PastBalancing}. */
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

    static Command read(ByteReader in) {
        int kind = in.readByte();
        return switch (kind) {
            case 1 -> new Adopt(DirectoryState.read(in));
            case 2 -> new Fence(in.readVarint());
            case 3, 180 ->
                new CreateShares(
                        in.readList(ByteReader::readString),
                        in.readList(ByteReader::readVarint),
                        in.readList(ByteReader::readInt),
                        kind == 3 ? 0 : in.readLong());
            case 181 -> new EndFilling(in.readList(ByteReader::readInt));
            case 120 -> new Declare(Releases.Declaration.read(in));
            case 121 -> new Revoke(Revocation.read(in), in.readLong());
            case 4 -> new Register(Member.read(in));
            case 5 -> new SetStanding(in.readInt(), in.readEnum(Standing.values()));
            case 6 -> new GrowTo(in.readInt());
            case 7 -> new Move(in.readInt(), in.readInt(), in.readInt());
            case 8 -> new Prefer(in.readInt(), in.readInt());
            case 9 -> new Settle(in.readInt(), in.readInt(), Position.read(in));
            case 10 -> new Release(in.readInt(), in.readInt());
            case 11 -> new BeginRestore(in.readLong(), in.readVarint());
            case 12 -> new FinishRestore(in.readLong(), 0);
            case 170 -> new FinishRestore(in.readLong(), in.readVarint());
            case 13 -> new MoveShare(in.readInt(), in.readInt(), in.readInt());
            case 14 -> new EndMove(in.readInt(), in.readInt(), in.readInt());
            case 15, 16 -> PastBalancing.read(kind, in);
            case 20 -> new BeginDelete(in.readInt());
            case 21 -> new FinishDelete(in.readInt());
            case 22 -> new AskDelete(in.readInt(), in.readVarint());
            case 23 -> new CallOffDelete(in.readInt());
            case 29 -> new HoldShares();
            case 27, 28, 30, 40 -> PastForces.read(kind, in);
            case 41 -> new BeginEra(in.readLong());
            case 95 -> new OpenClosedShares();
            case 50 -> new Ordered(Ticket.read(in), in.readString(), read(in));
            case 53 -> new StartFirst(in.readInt(), in.readInt());
            case 58 -> new RecallFences(in.readVarint(), in.readInt());
            case 80 -> new ChangeStores(in.readInt(), in.readList(ByteReader::readInt));
            case 81 -> new SettleStores(in.readInt(), in.readInt(), in.readVarint());
            case 51 -> new Refuse(Problem.read(in));
            case 52 -> new Expire(new Ordered(Ticket.read(in), in.readString(), read(in)));
            // Only the logs of folder format 7 have this one.
            case 100 -> new MergeStep.Begin(0);
            case 105 -> new MergeStep.Begin(in.readVarint());
            case 106 ->
                new BeginSplit(
                        in.readInt(), in.readInt(), in.readInt(), IdRanges.read(in), in.readString(), in.readVarint());
            case 107 -> new ContinueSplit();
            case 101 -> new MergeStep.CallOff();
            case 102 -> new MergeStep.MoveShares(in.readList(ByteReader::readInt));
            case 103 -> new MergeStep.EndGroups();
            case 104 -> new MergeStep.Retire(in.readInt());
            case 91 -> new CreateIndex(IndexDefinition.read(in), in.readVarint());
            case 92 -> new DropIndex(in.readString(), in.readVarint());
            case 160 -> new Dated(Chronicle.Dating.read(in), read(in));
            case 226 -> new CountGroups();
            case 161 -> new ReadChronicle(in.readVarint());
            case 210 -> new EndShortOwners(in.readVarint());
            case 90 -> new SetReadOnly(ReadOnly.read(in));
            default -> throw new MalformedException("unknown kind of command to the directory: " + kind);
        };
    }
}
