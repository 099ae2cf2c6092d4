package dev.hawser.server.host.mesh;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.net.NettyLoop;
import dev.hawser.net.channel.Addresses;
import dev.hawser.net.channel.Framing;
import dev.hawser.net.channel.MessageDecoder;
import dev.hawser.net.channel.Preamble;
import dev.hawser.net.channel.Sockets;
import dev.hawser.net.channel.Tagged;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.security.ServerTls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.util.concurrent.Future;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A server's end of the mesh. The package's description explains the design. */
public final class NettyMesh implements Mesh {
    /** The bound on each queue: the largest message, and room for others behind it. */
    static final long MAX_QUEUED_BYTES = MAX_MESSAGE_BYTES + (32L << 20);

    /** Both ends set it, since it also bounds how long they delay acknowledgements. */
    static final int RESEND_MICROS = 10_000;

    /** The index of the loop that reads unhurried messages for all the others, and writes for those that are short of time. */
    private static final int HELPING_LOOP = 1;

    private static final int CONNECT_TIMEOUT_MILLIS = 700;

    private final int self;
    private final long run = new SecureRandom().nextLong() | 1;
    private final Runs runs = new Runs(server -> RunQuery.ask(this, server), this::directoryVersion);
    private final String ownAddress;
    private final List<NettyLoop> loops = new CopyOnWriteArrayList<>();
    private final @Nullable ServerTls tls;
    private final AddressBook addressBook;
    private final MeshCounters counters = new MeshCounters();
    private final Map<Loop, Sender> senders = new ConcurrentHashMap<>();
    private final Map<Integer, Inbox> inboxes = new ConcurrentHashMap<>();
    private final Map<Mailbox, Integer> carriedByMailbox = new ConcurrentHashMap<>();
    private final AtomicLong bytesFromOtherThreads = new AtomicLong();
    private final SpareConnections spareConnections = new SpareConnections(this);
    private volatile long clusterId;
    private volatile long directoryVersion;
    private volatile Versions spoken = Versions.CLUSTER;
    private volatile boolean hasMetOlderRelease;

    /** Makes a mesh. The first loop takes the messages of senders that don't yet know better. */
    public NettyMesh(ServerConfig config, NettyLoop firstLoop, @Nullable ServerTls tls) {
        this.self = config.id();
        this.ownAddress = config.advertise();

        this.tls = tls;
        this.addressBook = new AddressBook(config.seeds(), config.routes());
        addLoop(firstLoop);
        spareConnections.start(firstLoop);
    }

    /** Gives a loop, which must never block, sockets of its own. */
    public void addLoop(NettyLoop loop) {
        loops.add(loop);
        senders.put(loop, new Sender(this, loop));
    }

    /** Lets the log's loop send votes and acknowledgements without a handoff. It receives nothing, so it may block. */
    public void addLogLoop(NettyLoop loop) {
        var sender = new Sender(this, loop);
        senders.put(loop, sender);
        spareConnections.serveLog(loop, sender);
    }

    @Override
    public int self() {
        return self;
    }

    @Override
    public void send(Mailbox to, byte[] message) {
        send(to, message, false);
    }

    @Override
    public void sendAtOnce(Mailbox to, byte[] head, byte[] tail) {
        Sender sender = senderTo(to);
        if (sender == null) {
            Mesh.super.sendAtOnce(to, head, tail);
        } else {
            checkSize(head.length + tail.length);
            write(sender, to, head.length + tail.length, outbound -> {
                outbound.send(Tags.of(to.kind(), to.number()), head, tail);
                outbound.flush();
            });
        }
    }

    /** Has a message written to the sender's own connection, or to the helping loop's. It never waits for the handshake of that. */
    private void write(Sender sender, Mailbox to, int bytes, Consumer<Outbound> write) {
        Outbound own = sender.outboundTo(to.server(), Tags.of(to.kind(), to.number()));
        int helper = HELPING_LOOP % loops.size();
        if (!sender.load.needsHelpWith(bytes)) {
            write.accept(own);
        } else if (senderOf(helper).isConnectedTo(to.server(), own.loopIndex())) {
            handTo(helper, bytes, () -> write.accept(senderOf(helper).outboundToLoop(to.server(), own.loopIndex())));
        } else {
            write.accept(own);
            handTo(
                    helper,
                    0,
                    () -> senderOf(helper)
                            .outboundToLoop(to.server(), own.loopIndex())
                            .open());
        }
    }

    /** Returns the calling loop's sender, or null if the mailbox is on this server or the caller has no sockets. */
    private @Nullable Sender senderTo(Mailbox to) {
        NettyLoop current = NettyLoop.current();
        return current == null || to.server() == self ? null : senders.get(current);
    }

    private static void checkSize(int bytes) {
        invariant(bytes <= MAX_MESSAGE_BYTES, "%s bytes exceed %s", bytes, MAX_MESSAGE_BYTES);
    }

    @Override
    public void sendAhead(Mailbox to, byte[] message) {
        send(to, message, true);
    }

    @Override
    public void sendUnhurried(Mailbox to, byte[] message) {
        Sender sender = senderTo(to);
        if (sender == null
                || message.length >= LARGE_MESSAGE_BYTES
                || !sender.outboundToLoop(to.server(), HELPING_LOOP)
                        .trySend(Tags.of(to.kind(), to.number()) | Tags.UNHURRIED, message)) {
            send(to, message);
        }
    }

    @Override
    public boolean isCarrying(Mailbox to) {
        Inbox own = to.server() == self && to.kind() == Mailbox.Kind.HISTORY
                ? inboxes.get(Tags.of(to.kind(), to.number()))
                : null;
        return own != null ? own.queuedBytes() >= LARGE_MESSAGE_BYTES : carriedByMailbox.containsKey(to);
    }

    @Override
    public boolean hasBadPathTo(int server) {
        return addressBook.hasBadPathTo(server, loops.get(0).nowMicros());
    }

    /** Changes the number of large messages that are on their way to a mailbox. */
    void countCarried(int server, int tag, int change) {
        carriedByMailbox.merge(
                new Mailbox(server, Tags.kindOf(tag), Tags.numberOf(tag)),
                change,
                (count, more) -> count + more == 0 ? null : count + more);
    }

    private void send(Mailbox to, byte[] message, boolean ahead) {
        checkSize(message.length);
        int tag = Tags.of(to.kind(), to.number());
        if (to.server() == self) {
            Inbox inbox = inboxes.get(tag);
            if (inbox != null && !postOwn(inbox, to, message)) {
                counters.dropped().increment();
            }
            return;
        }
        Sender sender = senderTo(to);
        if (sender == null) {
            // The thread has no sockets of its own, as when it waits for the disk.
            handTo(0, message.length, () -> send(to, message, ahead));
        } else if (ahead) {
            write(sender, to, message.length, outbound -> outbound.sendAhead(tag, message));
        } else {
            write(sender, to, message.length, outbound -> outbound.send(tag, message));
        }
    }

    /** A hot key's writers reach its leader through that server's own lanes, and a busy leader takes milliseconds for a pass of its loop. */
    private boolean postOwn(Inbox inbox, Mailbox to, byte[] message) {
        return to.kind() == Mailbox.Kind.GROUP
                ? inbox.postFirst(self, message, NettyMesh::onOwnMessageMalformed)
                : inbox.post(self, message, NettyMesh::onOwnMessageMalformed);
    }

    private static void onOwnMessageMalformed(MalformedException malformed) {
        throw new AssertionError("a server cannot read its own message", malformed);
    }

    private void handTo(int loopIndex, int bytes, Runnable send) {
        if (bytesFromOtherThreads.addAndGet(bytes) > MAX_QUEUED_BYTES) {
            bytesFromOtherThreads.addAndGet(-bytes);
            counters.dropped().increment();
            return;
        }
        loops.get(loopIndex).executeFirst(() -> {
            bytesFromOtherThreads.addAndGet(-bytes);
            send.run();
        });
        senderOf(loopIndex).naps.interrupt();
    }

    @Override
    public void open(Mailbox.Kind kind, int number, Loop loop, Receiver receiver) {
        close(kind, number);
        int loopIndex = loop instanceof NettyLoop own ? loops.indexOf(own) : -1;
        inboxes.put(Tags.of(kind, number), new Inbox(loop, loopIndex, receiver));
    }

    @Override
    public void close(Mailbox.Kind kind, int number) {
        Inbox inbox = inboxes.remove(Tags.of(kind, number));
        if (inbox != null) {
            inbox.close();
        }
    }

    /** From now on talks to no server of another cluster. Connections that were made in ignorance are made again. */
    public void joinCluster(long clusterId) {
        this.clusterId = clusterId;
    }

    /** From now on talks to no server of an earlier release. Returns false if it has already done so. */
    public boolean keepToOwnRelease() {
        spoken = new Versions(Versions.CLUSTER.newest(), Versions.CLUSTER.newest());
        return !hasMetOlderRelease;
    }

    /** Asks servers at their listed addresses, and tells whether any that answers runs an earlier release. It blocks. */
    public boolean findsOlderRelease(Map<Integer, String> addresses) {
        addresses.forEach(this::locate);
        List<CompletableFuture<Optional<Greeting>>> answers = addresses.keySet().stream()
                .map(server -> RunQuery.greet(this, server))
                .toList();
        return answers.stream().flatMap(answer -> answer.join().stream()).anyMatch(Greeting::isOfOlderRelease);
    }

    /** Notes a server's address from the directory. */
    public void locate(int server, String address) {
        addressBook.listed(server, address);
    }

    /** Notes how new this server's directory is. See {@link Runs}. */
    public void noteDirectory(long risingVersion) {
        directoryVersion = risingVersion;
    }

    long directoryVersion() {
        return directoryVersion;
    }

    /** Takes over an accepted channel whose preamble was a server's, and runs the task once it has proved to be one. */
    public void accept(ChannelPipeline pipeline, Runnable onAdmitted) {
        Sockets.resendAfter(pipeline.channel(), RESEND_MICROS);
        Sockets.spareAcks(pipeline.channel(), RESEND_MICROS);
        pipeline.addLast(
                new MessageDecoder(Framing.LENGTH_AND_TAG, Greeting.MAX_BYTES, MAX_MESSAGE_BYTES),
                new GreetingCheck(this, onAdmitted));
    }

    public MeshCounters counters() {
        return counters;
    }

    long clusterId() {
        return clusterId;
    }

    /** Tells whether what two servers said in their greetings still shows them to be of one cluster. */
    boolean stillAgrees(long ownClusterIdThen, long peerClusterId) {
        long now = clusterId;
        return now == ownClusterIdThen || now == peerClusterId;
    }

    Greeting greeting(int to, int loopIndex) {
        return new Greeting(spoken, clusterId, self, run, to, loopIndex, ownAddress);
    }

    /** Connects to another server and greets it. The handler gets what comes back. */
    Future<Channel> dial(NettyLoop loop, String address, Greeting greeting, ChannelHandler... handlers) {
        Future<Channel> connecting =
                Sockets.connect(loop.eventLoop(), Addresses.parse(address), CONNECT_TIMEOUT_MILLIS, pipeline -> {
                    Sockets.resendAfter(pipeline.channel(), RESEND_MICROS);
                    if (tls != null) {
                        pipeline.addLast(tls.newConnectingHandler(pipeline.channel()));
                    }
                    pipeline.addLast(new MessageDecoder(Framing.LENGTH_AND_TAG, Greeting.MAX_BYTES))
                            .addLast(handlers);
                });
        return connecting.addListener(result -> {
            if (result.isSuccess()) {
                connecting.getNow().write(Preamble.PEER.toBuffer());
                connecting.getNow().writeAndFlush(new Tagged(Tags.GREETING, greeting.encode()).toBuffer());
            }
        });
    }

    /** Tells whether the other end has shown itself to be a server, or need not. */
    boolean isServer(Channel channel) {
        return tls == null || ServerTls.isFromServer(channel);
    }

    /** Returns why this server must not talk to the other end of the channel, or null. */
    @Nullable
    String objection(Channel channel, Greeting heard, long ownClusterId) {
        if (!isServer(channel)) {
            return "a server needs a certificate from the servers' authority that names " + ServerTls.SERVER_URI;
        }
        String objection = heard.objection(self, ownClusterId, spoken);
        if (objection == null && heard.loop() != Greeting.RUN_QUERY && heard.isOfOlderRelease()) {
            hasMetOlderRelease = true;
        }
        return objection;
    }

    @Nullable
    Inbox inbox(int tag) {
        return inboxes.get(tag);
    }

    /** Returns the index of the loop of each open mailbox whose loop serves sockets. */
    Map<Integer, Integer> loopsByTag() {
        Map<Integer, Integer> indexes = new TreeMap<>();
        inboxes.forEach((tag, inbox) -> indexes.put(tag, inbox.loopIndex()));
        indexes.values().removeIf(index -> index < 0);
        return indexes;
    }

    /** Returns a loop's sender, which only that loop may use. */
    Sender senderOf(int loopIndex) {
        return Objects.requireNonNull(senders.get(loops.get(loopIndex)));
    }

    SpareConnections spareConnections() {
        return spareConnections;
    }

    List<NettyLoop> loops() {
        return loops;
    }

    Runs runs() {
        return runs;
    }

    AddressBook addressBook() {
        return addressBook;
    }
}
