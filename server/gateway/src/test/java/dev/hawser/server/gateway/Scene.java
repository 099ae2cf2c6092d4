package dev.hawser.server.gateway;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.access.Authenticator;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToServer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A real gateway on one hand-driven loop, between scripted processes and the scripted leaders of two groups. */
final class Scene implements Mesh {
    /** Cluster time when the scene begins. */
    static final long START = Micros.ofSeconds(10_000);

    final ManualLoop loop = new ManualLoop();
    final HeldLoop copies = new HeldLoop(loop);
    final HeldLoop lane = new HeldLoop(loop);
    final ClusterClock clock = new ClusterClock(loop::nowMicros);
    final Paths paths = new Paths(this, loop::nowMicros, Silence.SHIPPED);
    final ScriptedCatalog catalog = new ScriptedCatalog(2);
    final ShareEntry yard = catalog.add("yard", 1);
    final ShareEntry berth = catalog.add("berth", 2);
    final ShareEntry gate = catalog.add("gate", 1);
    final Map<String, Identity> identities = new HashMap<>(Map.of("", Identity.UNRESTRICTED));
    final ScriptedLeader first = new ScriptedLeader(this, 1);
    final ScriptedLeader second = new ScriptedLeader(this, 2);
    final List<ScriptedLeader> leaders = new ArrayList<>(List.of(first, second));
    final Heap heap;
    final Map<Integer, Long> storeTimes = new HashMap<>();
    final List<Integer> silentStores = new ArrayList<>();
    final Map<Integer, Integer> storeEpochs = new HashMap<>();
    int storesCountIn = ToLane.TimeKept.EVERY_VERSION;
    int storesGapMicros;
    int unhurriedParcels;
    final Gateway gateway;

    /** Gives the delay of each copy of a message between servers that arrives. */
    Function<Message, List<Long>> network = message -> List.of(0L);

    private final Map<Mailbox.Kind, Receiver> receivers = new HashMap<>();
    private long births = START;

    Scene() {
        this(GatewaySettings.DEFAULT);
    }

    Scene(GatewaySettings settings) {
        this(settings, Heap.boundless());
    }

    Scene(GatewaySettings settings, Heap heap) {
        this.heap = heap;
        clock.observe(START);
        gateway = new Gateway(
                settings, clock, paths, catalog, this::authenticate, heap, Meters.NONE, loop, copies, List.of(lane));
        gateway.start();
        settle();
    }

    private void authenticate(String token, Authenticator.Answer answer) {
        Identity identity = identities.get(token);
        if (identity == null) {
            answer.reject(new Problem(Problem.Code.UNAUTHENTICATED, "no such token"));
        } else {
            answer.accept(identity);
        }
    }

    ScriptedLeader addGroup() {
        leaders.add(new ScriptedLeader(this, ++catalog.groupCount));
        return leaders.get(leaders.size() - 1);
    }

    /** Lets all happen that takes no time, and so needs no timer. */
    void settle() {
        loop.settle();
    }

    void runMillis(long millis) {
        loop.passMillis(millis);
    }

    /** Connects a process and opens the shares. */
    ScriptedProcess process(ShareEntry... shares) {
        return processAs("", shares);
    }

    ScriptedProcess processAs(String token, ShareEntry... shares) {
        var process = new ScriptedProcess(this);
        process.say(new ToGateway.Hello(ToGateway.VERSION, 0, token, 0, List.of()));
        if (shares.length > 0) {
            process.askToOpen(shares);
            runMillis(5);
            process.takeOne(ToProcess.Opened.class);
            process.sections.clear();
        }
        return process;
    }

    GatewayReport report() {
        CompletableFuture<GatewayReport> report = gateway.report();
        settle();
        return report.join();
    }

    TxId newId(long owner) {
        return new TxId(owner, 7, ++births);
    }

    /** Returns an attempt that writes a key in each of the shares. */
    Attempt attempt(TxId id, ShareEntry... shares) {
        List<Part> parts = Arrays.stream(shares)
                .map(share -> new Part(share.id(), List.of(), List.of(), List.of(set("k", 1))))
                .toList();
        return new Attempt(id, 1, 0, START, 0, parts);
    }

    /** Has the process submit a new attempt that writes the shares. */
    Attempt submit(ScriptedProcess process, ShareEntry... shares) {
        Attempt attempt = attempt(newId(0), shares);
        process.say(new ToGateway.Submit(attempt));
        return attempt;
    }

    static Change set(String key, long value) {
        return new Change.Put(Key.of(key), Counter.holding(value));
    }

    static Change add(String key, long delta) {
        return new Change.Add(Key.of(key), delta);
    }

    static Change delete(String key) {
        return new Change.Delete(Key.of(key));
    }

    static Change filler(String key, int bytes) {
        return new Change.Put(Key.of(key), Fields.of("f", new byte[bytes]));
    }

    void deliver(Mailbox.Kind kind, Message message) {
        deliverFrom(11, kind, message);
    }

    void deliverFrom(int server, Mailbox.Kind kind, Message message) {
        var parcel = new ByteWriter().writeLong(clock.now());
        message.write(parcel);
        carry(message, () -> Objects.requireNonNull(receivers.get(kind)).receive(server, parcel.toArray()));
    }

    private void carry(Message message, Runnable arrival) {
        network.apply(message).forEach(delayMicros -> loop.schedule(delayMicros, arrival));
    }

    @Override
    public int self() {
        return 1;
    }

    @Override
    public void send(Mailbox to, byte[] parcel) {
        var in = new ByteReader(parcel);
        in.readLong();
        while (in.hasMore()) {
            if (to.kind() == Mailbox.Kind.SERVER) {
                if (ToServer.read(in) instanceof ToServer.AskTime ask) {
                    answer(to.server(), ask);
                }
                continue;
            }
            ToGroup message = ToGroup.read(in);
            carry(message, () -> leaders.get(to.number() - 1).receive(message));
        }
    }

    @Override
    public void sendUnhurried(Mailbox to, byte[] parcel) {
        unhurriedParcels++;
        send(to, parcel);
    }

    private void answer(int store, ToServer.AskTime ask) {
        if (!silentStores.contains(store)) {
            var parcel = new ByteWriter().writeLong(0);
            long time = storeTimes.merge(store, ask.time(), Math::max);
            new ToLane.TimeKept(ask.round(), time, storeEpochs.getOrDefault(store, 1), storesCountIn, storesGapMicros)
                    .write(parcel);
            loop.execute(() ->
                    Objects.requireNonNull(receivers.get(Mailbox.Kind.LANE)).receive(store, parcel.toArray()));
        }
    }

    @Override
    public void open(Mailbox.Kind kind, int number, Loop on, Receiver receiver) {
        receivers.put(kind, receiver);
    }

    @Override
    public void close(Mailbox.Kind kind, int number) {
        receivers.remove(kind);
    }
}
