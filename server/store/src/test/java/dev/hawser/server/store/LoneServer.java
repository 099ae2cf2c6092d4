package dev.hawser.server.store;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.StoreSet;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.MemoryBudget;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.meters.Trace;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.Roster;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cluster of one server, which hands the mailbox that was opened last whatever is sent to one of its kind. */
public final class LoneServer implements Mesh, Roster {
    public static final int ID = 2;

    private Receiver opened = (from, message) -> {};
    private Receiver ofServers = (to, message) -> {};
    private Mailbox.Kind openedKind = Mailbox.Kind.HUB;
    private StoreSet storeSet = StoreSet.UNNAMED;

    public LoneServer withSoleGroup() {
        storeSet = StoreSet.first(List.of());
        return this;
    }

    public void setStoreSet(StoreSet set) {
        storeSet = set;
    }

    /** Has the receiver take what is sent to servers as a whole, with their ids in place of a sender's. */
    public void tapServers(Receiver receiver) {
        ofServers = receiver;
    }

    public GroupContext contextOn(Loop loop) {
        var clock = new ClusterClock(loop::nowMicros);
        return new GroupContext(
                1,
                loop,
                new Courier(this, loop, clock),
                clock,
                new Paths(this, loop::nowMicros, Silence.SHIPPED),
                this,
                StoreSettings.DEFAULT,
                new MemoryBudget(MemoryBudget.MOST_BYTES),
                Heap.boundless(),
                new Trace(loop, Meters.NONE));
    }

    @Override
    public int self() {
        return ID;
    }

    @Override
    public void send(Mailbox to, byte[] message) {
        if (to.kind() == openedKind) {
            opened.receive(ID, message);
        } else if (to.kind() == Mailbox.Kind.SERVER) {
            ofServers.receive(to.server(), message);
        }
    }

    @Override
    public void open(Mailbox.Kind kind, int number, Loop loop, Receiver receiver) {
        opened = receiver;
        openedKind = kind;
    }

    @Override
    public void close(Mailbox.Kind kind, int number) {}

    @Override
    public List<Integer> servers() {
        return List.of(ID);
    }

    @Override
    public int clusterVersion() {
        return Versions.CLUSTER.newest();
    }

    @Override
    public long risingVersion() {
        return 0;
    }

    @Override
    public boolean agreesWith(Bookmark bookmark) {
        return true;
    }

    @Override
    public StoreSet storeSet() {
        return storeSet;
    }

    @Override
    public Quotas quotas() {
        return Quotas.NONE;
    }

    @Override
    public List<ShareEntry> sharesWithPrefix(String prefix) {
        return List.of();
    }

    @Override
    public @Nullable ShareEntry share(int id) {
        return null;
    }

    @Override
    public ReadOnly readOnly() {
        return ReadOnly.NEVER;
    }

    @Override
    public List<Integer> dataGroups() {
        return IntStream.rangeClosed(1, highestGroup()).boxed().toList();
    }

    @Override
    public int highestGroup() {
        return 2;
    }
}
