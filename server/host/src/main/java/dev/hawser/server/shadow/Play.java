package dev.hawser.server.shadow;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Message;
import dev.hawser.replication.Replica;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.MemoryBudget;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.store.StoreGroup;
import dev.hawser.server.store.history.Consumers;
import dev.hawser.server.store.history.Recorder;
import dev.hawser.server.store.history.ReplicaHistory;
import dev.hawser.server.store.safety.GroupState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * One term of a leader that has scratch data, and is sent a sample. A calm play keeps the sample's pace. A takeover gets all of it at once, with old
 * snapshots and some repeats, since the compiler leaves out every branch that it has not seen taken.
 */
final class Play {
    private static final int TAKEOVER_SPEED = 8;
    private static final int REPEATED_ONE_IN = 8;

    /** The real leader has stamped its batches later, so what has read its last write is not stale here either. */
    private static final long CLOCK_LAG_MICROS = 1_000;

    private final Loop loop;
    private final Sample sample;
    private final Map<Mailbox, Mesh.Receiver> receivers;
    private final boolean isTakeover;
    private final int self;
    private final long tickMicros;
    private final ClusterClock clock;
    private final GroupState state;
    private final StoreGroup store;
    private final StateMachine machine;
    private final ByteWriter parcel = new ByteWriter();
    private Timer next = Timer.NONE;
    private long startMicros;
    private int sent;

    Play(Shadow.Stage stage, Sample sample, Paths paths, Map<Mailbox, Mesh.Receiver> receivers, boolean isTakeover) {
        loop = stage.sandbox().loop();
        this.sample = sample;
        this.receivers = receivers;
        this.isTakeover = isTakeover;
        self = paths.self();
        tickMicros = paths.silence().tickMicros();
        state = GroupState.holding(
                sample.objectsByShare,
                isTakeover ? sample.endTime() : Math.max(1, sample.startTime() - Micros.ofSeconds(1)));
        clock = new ClusterClock(loop::nowMicros);
        Executor later = task -> loop.schedule(CLOCK_LAG_MICROS, task);
        store = new StoreGroup(
                sample.group,
                0,
                loop,
                List.of(later),
                clock,
                paths,
                stage.roster(),
                stage.settings().store(),
                new MemoryBudget(MemoryBudget.MOST_BYTES),
                Heap.boundless(),
                stage.sandbox().meters(),
                new NoHistory());
        store.startFrom(state);
        machine = store.machine();
        for (int keeper : stage.roster().storeSet().asked()) {
            receivers.put(Mailbox.ofServer(keeper), (unused, sent) -> answerAs(keeper, new ByteReader(sent)));
        }
    }

    /** Answers the time rounds in a parcel as a keeper that has heard of no other group. */
    private void answerAs(int keeper, ByteReader in) {
        for (in.readLong(); in.hasMore(); ) {
            Mesh.Receiver leader = receivers.get(new Mailbox(self, Mailbox.Kind.GROUP, sample.group));
            if (ToServer.read(in) instanceof ToServer.AskTime ask && leader != null) {
                var kept = new ToLane.TimeKept(ask.round(), ask.time(), 1, ToLane.TimeKept.EVERY_VERSION, 0);
                new ToGroup.TimeKept(List.of(self, keeper), kept).write(parcel.writeLong(0));
                leader.receive(keeper, parcel.takeArray());
            }
        }
    }

    void start(Replica replica, int term, BooleanSupplier mayGoOn, Runnable whenDone) {
        clock.observe(isTakeover ? sample.endTime() + tickMicros : sample.startTime() - CLOCK_LAG_MICROS);
        store.start(replica);
        machine.onLead(term);
        startMicros = loop.nowMicros();
        next = loop.schedule(0, () -> sendDue(mayGoOn, whenDone));
    }

    void apply(long index, byte[] command) {
        machine.apply(index, command);
    }

    /** Returns how many commits it has made. */
    long stop() {
        next.cancel();
        store.close();
        return store.commits();
    }

    private void sendDue(BooleanSupplier mayGoOn, Runnable whenDone) {
        List<Sample.Entry> entries = sample.entries;
        long passedMicros = loop.nowMicros() - startMicros;
        while (sent < entries.size() && dueMicros(entries.get(sent)) <= passedMicros) {
            send(entries.get(sent++));
        }
        if (!mayGoOn.getAsBoolean()) {
            whenDone.run();
        } else if (sent < entries.size()) {
            next = loop.schedule(dueMicros(entries.get(sent)) - passedMicros, () -> sendDue(mayGoOn, whenDone));
        } else if (isTakeover) {
            next = loop.schedule(tickMicros, () -> {
                for (int i = 0; i < entries.size(); i += REPEATED_ONE_IN) {
                    send(entries.get(i));
                }
                next = loop.schedule(tickMicros, whenDone);
            });
        } else {
            next = loop.schedule(tickMicros / 4, whenDone);
        }
    }

    private long dueMicros(Sample.Entry entry) {
        return (entry.time() - sample.startTime()) / (isTakeover ? TAKEOVER_SPEED : 1);
    }

    private void send(Sample.Entry entry) {
        adapted(entry.message()).write(parcel.writeLong(0));
        Objects.requireNonNull(receivers.get(new Mailbox(self, Mailbox.Kind.GROUP, sample.group)))
                .receive(idOf(entry.sender()), parcel.takeArray());
    }

    /** The real leader's own gateway becomes this one's, and no other server may be taken for a toy replica. */
    private int idOf(int server) {
        return server == sample.leader ? self : server + ToyGroup.VOTERS.size();
    }

    /** Replaces the places in the real log with the end of this one. */
    private Message adapted(Message message) {
        if (message instanceof ToGroup.Given given) {
            List<Bookmark> bookmarks = given.bookmarks().stream()
                    .map(bookmark -> bookmark.group() == sample.group ? state.bookmark(sample.group) : bookmark)
                    .toList();
            return ToGroup.Given.of(bookmarks, adapted(given.message()));
        } else if (message instanceof ToGroup.Follow follow) {
            return new ToGroup.Follow(state.index(), follow.rewind(), follow.filter());
        } else if (message instanceof ToGroup.FedBy fedBy) {
            return new ToGroup.FedBy(idOf(fedBy.source()), state.index());
        }
        return message;
    }

    private static final class NoHistory implements ReplicaHistory {
        @Override
        public Recorder attach(Consumers ofState) {
            return new Recorder();
        }

        @Override
        public boolean mayBeginBatch() {
            return true;
        }

        @Override
        public boolean isShortOfRoom() {
            return false;
        }

        @Override
        public BooleanSupplier sync() {
            return () -> true;
        }

        @Override
        public void takeOver(int retiredGroup, long index, long last) {}

        @Override
        public boolean awaitsOthers(Layout layout) {
            return false;
        }

        @Override
        public void close() {}
    }
}
