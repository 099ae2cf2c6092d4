package dev.hawser.server;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.Replica;
import dev.hawser.replication.StateMachine;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.directory.group.DirectoryMachine;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.MemoryBudget;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.Roster;
import dev.hawser.server.placement.Control;
import dev.hawser.server.placement.GroupService;
import dev.hawser.server.store.GroupReport;
import dev.hawser.server.store.ShareUse;
import dev.hawser.server.store.StoreGroup;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.server.store.Understudy;
import dev.hawser.server.store.history.HistoryService;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes what lives on each replica: the directory on group 0, and a store on every other. */
record GroupServices(
        Control control,
        Courier courier,
        ClusterClock clock,
        Paths paths,
        Roster roster,
        StoreSettings settings,
        MemoryBudget memory,
        Heap heap,
        Meters meters,
        HistoryService history,
        List<Loop> helpers,
        Understudy understudy)
        implements GroupService.Factory {

    @Override
    public GroupService create(GroupEntry group, Loop loop) {
        List<Loop> ownFirst = new ArrayList<>(helpers);
        Collections.rotate(ownFirst, -group.number());
        if (group.number() == Directory.GROUP) {
            return new OfDirectory(new DirectoryMachine(courier, clock, control.copy(), loop, paths));
        }
        var store = new StoreGroup(
                group.number(),
                group.bornAfter(),
                loop,
                ownFirst,
                clock,
                paths,
                roster,
                settings,
                memory,
                heap,
                meters,
                history.ofReplica(group.number()));
        store.practiseWith(understudy);
        return new OfStore(store);
    }

    private record OfDirectory(DirectoryMachine machine) implements GroupService {
        @Override
        public void start(Replica replica) {
            machine.start(replica);
        }

        @Override
        public @Nullable GroupReport report() {
            return null;
        }

        @Override
        public void close() {
            machine.close();
        }
    }

    private record OfStore(StoreGroup store) implements GroupService {
        @Override
        public StateMachine machine() {
            return store.machine();
        }

        @Override
        public void start(Replica replica) {
            store.start(replica);
        }

        @Override
        public GroupReport report() {
            return store.report();
        }

        @Override
        public long commits() {
            return store.commits();
        }

        @Override
        public List<ShareUse> takeSample() {
            return store.takeSample();
        }

        @Override
        public Map<Integer, Long> bytesByShare() {
            return store.bytesByShare();
        }

        @Override
        public boolean awaitsHistory(Layout layout) {
            return store.awaitsHistory(layout);
        }

        @Override
        public void holdBack(boolean isHeldBack) {
            store.holdBack(isHeldBack);
        }

        @Override
        public void learn(Shares shares) {
            store.learn(shares);
        }

        @Override
        public void keepIndexesOf(Directory directory) {
            store.keepIndexesOf(directory);
        }

        @Override
        public List<Integer> pursueMerge(Directory directory) {
            return store.pursueMerge(directory);
        }

        @Override
        public List<ShareEntry> pursueMoves() {
            return store.pursueMoves();
        }

        @Override
        public void close() {
            store.close();
        }
    }
}
