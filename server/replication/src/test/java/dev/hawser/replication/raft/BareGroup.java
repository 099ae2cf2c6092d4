package dev.hawser.replication.raft;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.message.RaftMessage;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** MicroRaft nodes in one thread and in virtual time, with nothing of Hawser around them. A message takes a millisecond. */
final class BareGroup {
    static final int SNAPSHOT_INTERVAL = 100;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueMillis).thenComparingLong(Event::number));
    private final Map<Integer, Member> members = new TreeMap<>();
    private final Map<Integer, RaftNode> nodes = new TreeMap<>();
    private final List<RaftEndpoint> founders = new ArrayList<>();
    private Predicate<Packet> arrives = packet -> true;
    private long nowMillis = 1_000_000;
    private long eventCount;

    record Id(int number) implements RaftEndpoint {
        @Override
        public Object getId() {
            return number;
        }
    }

    record Packet(int from, int to, RaftMessage message) {
        boolean isWithin(Integer... side) {
            return List.of(side).containsAll(List.of(from, to));
        }
    }

    private record Event(long dueMillis, long number, Runnable task) {}

    /** Starts the founders, of which node 1 becomes the leader. */
    BareGroup(int size) {
        for (int id = 1; id <= size; id++) {
            founders.add(new Id(id));
        }
        deliverOnly(packet -> packet.from() == 1 || isAnswer(packet));
        for (int id = 1; id <= size; id++) {
            startEmpty(id);
        }
        runSeconds(5);
        deliverOnly(packet -> true);
    }

    static boolean isAnswer(Packet packet) {
        return packet.message().toString().contains("Response");
    }

    RaftNode node(int id) {
        return Objects.requireNonNull(nodes.get(id));
    }

    List<Object> applied(int id) {
        return Objects.requireNonNull(members.get(id)).applied;
    }

    boolean leads(int id) {
        return new Id(id).equals(node(id).getTerm().getLeaderEndpoint());
    }

    void startEmpty(int id) {
        start(id, builder -> builder.setLocalEndpoint(new Id(id)).setInitialGroupMembers(founders));
    }

    /** Starts a node, in place of any other with that id. */
    void start(int id, UnaryOperator<RaftNode.RaftNodeBuilder> state) {
        var member = new Member(id);
        InstantSource clock = () -> Instant.ofEpochMilli(nowMillis);
        members.put(id, member);
        RaftNode node = state.apply(RaftNode.newBuilder())
                .setGroupId("group")
                .setConfig(RaftConfig.newBuilder()
                        .setCommitCountToTakeSnapshot(SNAPSHOT_INTERVAL)
                        .setTransferSnapshotsFromFollowersEnabled(false)
                        .build())
                .setExecutor(member)
                .setTransport(member)
                .setStateMachine(member)
                .setRandom(new Random(id))
                .setClock(clock.withZone(ZoneOffset.UTC))
                .build();
        nodes.put(id, node);
        node.start();
    }

    void deliverOnly(Predicate<Packet> filter) {
        arrives = filter;
    }

    /** Has node 1 replicate so many operations. */
    void replicate(int count) {
        for (int i = 0; i < count; i++) {
            node(1).replicate("operation");
            runMillis(10);
        }
    }

    void runSeconds(int seconds) {
        runMillis(1_000L * seconds);
    }

    void runMillis(long millis) {
        long endMillis = nowMillis + millis;
        while (!events.isEmpty() && events.element().dueMillis() <= endMillis) {
            Event event = events.remove();
            nowMillis = event.dueMillis();
            event.task().run();
        }
        nowMillis = endMillis;
    }

    private void after(long millis, Runnable task) {
        events.add(new Event(nowMillis + millis, eventCount++, task));
    }

    private final class Member implements RaftNodeExecutor, Transport, StateMachine {
        private final int id;
        private final List<Object> applied = new ArrayList<>();

        Member(int id) {
            this.id = id;
        }

        @Override
        public void execute(Runnable task) {
            schedule(task, 0, TimeUnit.MILLISECONDS);
        }

        @Override
        public void submit(Runnable task) {
            execute(task);
        }

        @Override
        public void schedule(Runnable task, long delay, TimeUnit unit) {
            after(unit.toMillis(delay), () -> {
                if (equals(members.get(id))) {
                    task.run();
                }
            });
        }

        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            int to = ((Id) target).number();
            if (members.containsKey(to) && arrives.test(new Packet(id, to, message))) {
                after(1, () -> node(to).handle(message));
            }
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }

        @Override
        public Object runOperation(long index, Object operation) {
            applied.add(operation);
            return operation;
        }

        @Override
        public void takeSnapshot(long index, Consumer<Object> chunks) {
            chunks.accept(List.copyOf(applied));
        }

        @Override
        public void installSnapshot(long index, List<Object> chunks) {
            applied.clear();
            applied.addAll((List<?>) chunks.get(0));
        }

        @Override
        public Object getNewTermOperation() {
            return "new term";
        }
    }
}
