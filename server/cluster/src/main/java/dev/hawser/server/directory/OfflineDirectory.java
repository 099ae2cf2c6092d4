package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.offline.SealedLog;
import dev.hawser.server.shares.IdRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Group 0's state during a recovery: it is replayed, and then turned into the first directory of the new cluster. */
public final class OfflineDirectory implements SealedLog.Player {
    private static final String NAMELESS = "recovered-";

    private final List<Directory> seen = new ArrayList<>();
    private @Nullable DirectoryState state;

    @Override
    public void restore(byte[] chunk) {
        state = DirectoryState.read(new ByteReader(chunk));
    }

    @Override
    public void apply(long index, byte[] bytes) {
        Command command = Command.read(new ByteReader(bytes));
        DirectoryState before = state == null ? ((Command.Adopt) command).adopted() : state;
        try {
            state = command.applyTo(before);
        } catch (Refusal refused) {
            state = before;
        }
    }

    /** Takes an earlier version, which may still have a deleted share's name. */
    public void consult(Directory earlier) {
        seen.add(earlier);
    }

    /** Returns a share's entry in the latest version, or else in any other that it has seen. */
    public @Nullable ShareEntry lastKnown(int id) {
        return Stream.concat(Stream.of(directory()), seen.stream())
                .map(version -> version.shares().get(id))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Takes a server's copy if it is later than all that the log has, and tells whether it did. */
    public boolean adopt(Directory copy) {
        if (state != null) {
            consult(state.directory());
        }
        boolean isLater = state == null || copy.version() > state.directory().version();
        if (isLater) {
            state = new DirectoryState(copy, state == null ? 0 : state.fencedThrough());
        }
        return isLater;
    }

    public boolean isEmpty() {
        return state == null;
    }

    public Directory directory() {
        return Objects.requireNonNull(state).directory();
    }

    public long timeReached() {
        return Objects.requireNonNull(state).timeReached();
    }

    /**
     * Takes back the retirement of a group whose final state the survivor has lost. The new cluster merges what is left of it again, unless that
     * would take the shares of a unique index from their group.
     */
    public void revive(int group) {
        Layout layout = directory().layout();
        var merges = new Merges(
                directory().indexes().allowMerge() ? Merges.Phase.MOVING_SHARES : Merges.Phase.NONE,
                layout.merges().retired().minus(IdRanges.of(group)));
        state = Objects.requireNonNull(state).with(layout.with(merges));
    }

    /** Returns an entry for a share whose creation the log has lost, and its name with it. */
    public ShareEntry nameless(int id, int group) {
        String name = NAMELESS + id;
        while (directory().shares().get(name) != null) {
            name += "-";
        }
        return new ShareEntry(id, name, directory().nextGeneration(), group, false);
    }

    /** Tells whether a share's name may be one that {@link #nameless} has made up. */
    public static boolean isMadeUp(int id, String name) {
        return ListedShare.of(id, name).name().matches(NAMELESS + id + "-*");
    }

    /** Records the revocations that were given while the directory was lost. */
    public void record(List<HeldRevocation> held) {
        Revocations all = directory().revocations().plus(held);
        if (!all.equals(directory().revocations())) {
            state = Objects.requireNonNull(state).with(directory().with(all));
        }
    }

    /** Takes all shares that remain, by id. Every other id up to the highest counts as deleted. */
    public void keepOnly(List<ShareEntry> remaining, int highestId) {
        IdRanges gone = IdRanges.from(1, highestId)
                .minus(IdRanges.of(remaining.stream().map(ShareEntry::id).toList()));
        state = Objects.requireNonNull(state)
                .with(directory().with(directory().shares().settled(gone, remaining)));
    }

    /**
     * Returns the first state of the new cluster.
     *
     * @param watermarks where each group's log starts. As they are above zero, a founder that was not given the state counts as incomplete
     * @param closedShares the shares that may lack commits, or null if nothing at all is lost
     * @param completeThrough no commit up to this time is lost
     */
    public DirectoryState successor(
            long cluster,
            List<Member> members,
            int replicas,
            IntFunction<Position> watermarks,
            long startTime,
            @Nullable IdRanges closedShares,
            long completeThrough) {
        DirectoryState old = Objects.requireNonNull(state);
        Directory before = old.directory();

        Lineage lineage =
                Lineage.of(before).recoveredAt(startTime).with(new Lineage.Verdict(startTime, completeThrough));
        Succession succession;
        if (closedShares == null) {
            List<Long> predecessors = new ArrayList<>(List.of(before.cluster()));
            predecessors.addAll(before.provenance().predecessors());
            succession = new Succession(
                    predecessors,
                    before.provenance().outcomesFrom(),
                    before.provenance().closedShares(),
                    lineage);
        } else {
            succession = new Succession(
                    List.of(), startTime, closedShares.plus(before.provenance().closedShares()), lineage);
        }
        var founding = new Founding(
                cluster, members, replicas, before.layout().highestGroup(), before.placement(), false, before.secret());
        var directory = new Directory(
                cluster,
                before.secret(),
                before.placement(),
                before.history().next(),
                new Provenance(
                        Provenance.Phase.SERVING,
                        before.provenance().backup(),
                        startTime,
                        succession,
                        before.provenance().restoredAt()),
                layout(before.layout(), founding, watermarks),
                before.shares(),
                before.readOnly(),
                // No older release may serve it. To wait for every server's word would leave the newer checks of gaps
                // off until then.
                new Releases(
                        Versions.CLUSTER.newest(), List.of(), before.releases().shortOwnersEnd()),
                before.revocations(),
                // A group may enforce an index whose order the directory has lost.
                new Indexes(
                        Math.max(startTime, before.indexes().orderedAt()),
                        before.indexes().all()),
                before.colocations(),
                before.quotas());
        return new DirectoryState(
                directory,
                closedShares == null ? old.fencedThrough() : startTime,
                old.orders(),
                closedShares == null ? old.chronicle() : Chronicle.NONE);
    }

    /** Returns the one chunk of a state's checkpoint. */
    public static byte[] checkpointOf(DirectoryState state) {
        var out = new ByteWriter();
        state.write(out);
        return out.toArray();
    }

    /**
     * The old places are kept if they can all be, as the groups are known to fit into the heaps there. A drain goes on, and the ids of
     * removed servers stay barred.
     */
    private static Layout layout(Layout old, Founding founding, IntFunction<Position> watermarks) {
        List<ServerEntry> servers = founding.members().stream()
                .map(member -> new ServerEntry(member, old.standingAfterRecovery(member.id())))
                .toList();
        List<Member> active = servers.stream()
                .filter(ServerEntry::takesReplicas)
                .map(ServerEntry::member)
                .toList();
        Layout layout = Layout.founded(
                active.size() < founding.replicas()
                        ? founding
                        : new Founding(founding.cluster(), active, founding.replicas(), founding.groups()));
        List<Integer> stores = founding.members().stream()
                .filter(Member::store)
                .map(Member::id)
                .toList();
        boolean keepsPlaces = old.replicas() == layout.replicas()
                && old.groups().stream().allMatch(group -> stores.containsAll(group.wanted()));
        for (GroupEntry group : old.groups()) {
            if (old.isRetired(group.number())) {
                layout = layout.with(group.heldByNone(List.of()));
                continue;
            }
            List<Integer> founders = keepsPlaces && !group.wanted().isEmpty()
                    ? group.wanted().stream()
                            .sorted(Comparator.comparing(server -> server != group.preferredLeader()))
                            .toList()
                    : layout.group(group.number()).founders();
            layout = layout.with(GroupEntry.founded(group.number(), founders, group.bornAfter(), group.addedIn(), false)
                    .settled(watermarks.apply(group.number())));
        }
        for (ServerEntry server : old.servers()) {
            layout = old.isRemoved(server.id()) ? layout.with(server) : layout;
        }
        for (ServerEntry server : servers) {
            layout = layout.with(server);
        }
        StoreSet set = StoreSet.first(firstStores(old, layout, stores));
        // A merge goes on from its first step, since a loss may have left a share in a group that had given it up.
        return layout.with(old.merges().in(old.merges().isUnderWay() ? Merges.Phase.MOVING_SHARES : Merges.Phase.NONE))
                .with(set.with(set.keepers().wanting(old.storeSet().keepers().wanted())));
    }

    /** A store that has held a group may have its only older history. A place in the set keeps it in the cluster until that is handed over. */
    private static List<Integer> firstStores(Layout old, Layout next, List<Integer> stores) {
        Stream<Integer> replaced = old.dataGroups().stream()
                .flatMap(group -> GroupEntry.without(
                        old.group(group).holders(), next.group(group).holders())
                        .stream());
        List<Integer> sources = Stream.concat(
                        replaced,
                        GroupEntry.union(
                                old.storeSet().members(), old.storeSet().next())
                                .stream())
                .filter(stores::contains)
                .toList();
        return old.groupCount() > 1 || !sources.isEmpty() ? GroupEntry.union(next.wantedStores(), sources) : List.of();
    }
}
