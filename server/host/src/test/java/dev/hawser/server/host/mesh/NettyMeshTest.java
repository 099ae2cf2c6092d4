package dev.hawser.server.host.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.net.NettyLoop;
import dev.hawser.net.channel.Addresses;
import dev.hawser.net.channel.Preamble;
import dev.hawser.net.channel.Tagged;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.host.Endpoint;
import io.netty.buffer.ByteBufUtil;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyMeshTest {
    private record Delivery(
            int from, byte[] message, @Nullable NettyLoop loop) {}

    private final BlockingQueue<Delivery> delivered = new LinkedBlockingQueue<>();
    private final Endpoint two = new Endpoint(2, Map.of());
    private final Endpoint one = new Endpoint(1, Map.of("seeds.2", two.address()));

    @AfterEach
    void close() {
        one.close();
        two.close();
    }

    @Test
    void fourHundredGroupsAreSoonReachedOnTheirOwnLoops() throws Exception {
        IntStream.range(0, 400).forEach(group -> open(two, group));
        sendToAllGroups();
        long misroutedAtFirst = two.mesh.counters().misrouted().sum();
        assertThat(misroutedAtFirst).isPositive();

        long misrouted;
        do {
            misrouted = two.mesh.counters().misrouted().sum();
            sendToAllGroups();
        } while (two.mesh.counters().misrouted().sum() > misrouted);
    }

    @Test
    void aHeadAndATailArriveAsOneMessageWhereverAChunkEnds() throws Exception {
        open(two, 1);
        byte[] head = {1, 2, 3};
        for (int tailBytes : new int[] {0, 1, (256 << 10) - 12, (256 << 10) - 11, (256 << 10) - 10, 3 << 20}) {
            byte[] tail = new byte[tailBytes];
            new Random(tailBytes).nextBytes(tail);
            one.loops.get(1).execute(() -> one.mesh.sendAtOnce(group(2, 1), head, tail));

            assertThat(delivered.take().message())
                    .isEqualTo(ByteWriter.after(head).writeRaw(tail).toArray());
        }
    }

    @Test
    void unhurriedMessagesReachAnIdleLoop() throws Exception {
        open(two, Mailbox.Kind.HUB, 2);
        for (byte number = 0; number < 100; number++) {
            byte[] message = {number};
            one.loops.get(2).execute(() -> one.mesh.sendUnhurried(new Mailbox(2, Mailbox.Kind.HUB, 0), message));

            Delivery delivery = delivered.take();
            assertThat(delivery.message()).isEqualTo(message);
            assertThat(delivery.loop()).isSameAs(two.loops.get(2));
        }
    }

    @Test
    void aServersOwnMessageForAGroupPassesThoseThatWaitInASocket() throws Exception {
        open(two, 1);
        sendUntilRouted();
        two.mesh.open(Mailbox.Kind.GROUP, 1, two.loops.get(1), (from, message) -> {
            delivered.add(new Delivery(from, message, NettyLoop.current()));
            if (message[0] == 0) {
                two.mesh.send(group(2, 1), new byte[] {2});
            }
        });

        one.loops.get(1).execute(() -> {
            one.mesh.send(group(2, 1), new byte[] {0});
            one.mesh.send(group(2, 1), new byte[] {1});
        });

        assertThat(Stream.of(delivered.take(), delivered.take(), delivered.take())
                        .map(Delivery::from))
                .containsExactly(1, 2, 1);
    }

    /** Sends to the first group until no message is passed from one loop to another. */
    private void sendUntilRouted() throws InterruptedException {
        long misrouted;
        do {
            misrouted = two.mesh.counters().misrouted().sum();
            one.loops.get(1).execute(() -> one.mesh.send(group(2, 1), new byte[] {9}));
            delivered.take();
            Thread.sleep(10);
        } while (two.mesh.counters().misrouted().sum() > misrouted);
    }

    @Test
    void anotherThreadWritesForALoopThatNeverRests() throws Exception {
        open(two, 1);
        byte[] message = new byte[1 << 20];
        one.loops.get(2).execute(() -> {
            // The loop itself writes only after this task.
            one.mesh.senderOf(2).load = new LoopLoad(System::nanoTime, System::nanoTime);
            while (delivered.isEmpty()) {
                one.mesh.send(group(2, 1), message);
                LockSupport.parkNanos(LoopLoad.PERIOD_NANOS / 2);
            }
        });

        while (delivered.isEmpty()) {
            Thread.sleep(10);
        }
        assertThat(delivered.element().message()).isEqualTo(message);
    }

    /** A new leader is first short of time just when it has a backlog, and handshakes are slowest. */
    @Test
    void noMessageWaitsForThatThreadToConnect() throws Exception {
        open(two, 1);
        one.loops.get(2).execute(() -> one.mesh.senderOf(2).keepOpen(2, Map.of(Tags.of(Mailbox.Kind.GROUP, 1), 1)));
        one.loops.get(2).execute(() -> one.mesh.send(group(2, 1), new byte[1]));
        delivered.take();
        one.mesh.locate(2, "127.0.0.1:1");

        one.loops.get(2).execute(() -> {
            var nanos = new AtomicLong();
            var load = new LoopLoad(nanos::get, nanos::get);
            load.needsHelpWith(1 << 20);
            nanos.set(LoopLoad.PERIOD_NANOS);
            one.mesh.senderOf(2).load = load;
            one.mesh.send(group(2, 1), new byte[2]);
        });

        assertThat(delivered.take().message()).hasSize(2);
    }

    @Test
    void aReplicaAndALaneThatHaveNeverTalkedAreConnectedBeforeTheyDo() throws Exception {
        open(two, 1);
        one.mesh.open(
                Mailbox.Kind.LANE,
                0,
                one.loops.get(2),
                (from, message) -> delivered.add(new Delivery(from, message, NettyLoop.current())));
        one.mesh.locate(2, two.address());
        two.mesh.locate(1, one.address());
        // Long enough for each to have told the other of its mailboxes more than once.
        while (one.mesh.counters().sent().sum() < 4
                || two.mesh.counters().sent().sum() < 4) {
            Thread.sleep(10);
        }

        one.mesh.locate(2, "127.0.0.1:1");
        two.mesh.locate(1, "127.0.0.1:1");
        one.loops.get(2).execute(() -> one.mesh.send(group(2, 1), new byte[1]));
        two.loops.get(1).execute(() -> two.mesh.send(new Mailbox(1, Mailbox.Kind.LANE, 0), new byte[1]));

        assertThat(List.of(delivered.take().from(), delivered.take().from())).containsExactlyInAnyOrder(1, 2);
        assertThat(one.mesh.counters().misrouted().sum()
                        + two.mesh.counters().misrouted().sum())
                .isZero();
    }

    @Test
    void aLanesMessagesComeByTheHubsConnectionAndReachTheLanesOwnLoop() throws Exception {
        open(two, Mailbox.Kind.HUB, 1);
        open(two, Mailbox.Kind.LANE, 2);
        long misrouted;
        do {
            misrouted = two.mesh.counters().misrouted().sum();
            one.mesh.send(new Mailbox(2, Mailbox.Kind.HUB, 0), new byte[1]);
            delivered.take();
        } while (two.mesh.counters().misrouted().sum() > misrouted);
        var hubIsBusy = new CompletableFuture<Void>();
        var hubHasStopped = new CompletableFuture<Void>();
        two.loops.get(1).execute(() -> {
            hubHasStopped.complete(null);
            hubIsBusy.join();
        });
        hubHasStopped.join();

        one.mesh.send(new Mailbox(2, Mailbox.Kind.LANE, 0), new byte[1]);
        Delivery early = delivered.poll(100, TimeUnit.MILLISECONDS);
        hubIsBusy.complete(null);

        assertThat(early).isNull();
        assertThat(delivered.take().loop()).isSameAs(two.loops.get(2));
    }

    @Test
    void theLargestMessageArrivesAndIsAnsweredAtAnAddressThatWasNeverConfigured() throws Exception {
        open(one, 0);
        open(two, 0);
        byte[] largest = new byte[Mesh.MAX_MESSAGE_BYTES];
        new Random(1).nextBytes(largest);

        one.mesh.send(group(2, 0), largest);
        assertThat(Arrays.equals(delivered.take().message(), largest)).isTrue();

        two.mesh.send(group(1, 0), new byte[1]);
        assertThat(delivered.take().from()).isEqualTo(2);
    }

    @Test
    void aStuckMailboxDropsWhatDoesNotFit() {
        open(one, 1);
        var stuck = new CompletableFuture<Void>();
        one.loops.get(1).executeFirst(stuck::join);

        byte[] megabyte = new byte[1 << 20];
        IntStream.range(0, 200).forEach(unused -> one.mesh.send(group(1, 1), megabyte));
        stuck.complete(null);

        assertThat(one.mesh.counters().dropped().sum()).isBetween(70L, 80L);
    }

    @Test
    void aConnectionThatGoesSilentIsReplaced() throws Exception {
        open(two, 0);
        try (var impostor = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            one.mesh.locate(2, "127.0.0.1:" + impostor.getLocalPort());
            one.mesh.send(group(2, 0), new byte[1]);
            try (Socket silent = impostor.accept()) {
                write(silent, new Greeting(Versions.CLUSTER, 0, 2, 7, 1, 0, two.address()));
                one.mesh.locate(2, two.address());

                sendUntilDelivered();
            }
        }
    }

    @Test
    void aLargeMessageIsCarriedUntilItHasArrived() throws Exception {
        open(two, 0);
        var busy = new CompletableFuture<Void>();
        two.loops.get(0).execute(busy::join);

        CompletableFuture.runAsync(
                        () -> one.mesh.send(group(2, 0), new byte[Mesh.LARGE_MESSAGE_BYTES]), one.loops.get(0))
                .join();
        List<Boolean> carrying = List.of(one.mesh.isCarrying(group(2, 0)), one.mesh.isCarrying(group(2, 1)));
        busy.complete(null);

        assertThat(carrying).containsExactly(true, false);
        delivered.take();
        awaitEndOfCarrying();
    }

    @Test
    void aSmallMessageGoesAheadOfALargeOneThatIsStuckAndThatOneIsGivenUpWithItsConnection() throws Exception {
        open(two, 0);
        try (var narrow = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            one.mesh.locate(2, "127.0.0.1:" + narrow.getLocalPort());
            one.mesh.send(group(2, 0), new byte[1]);
            try (Socket stuck = narrow.accept()) {
                one.mesh.locate(2, two.address());
                one.mesh.send(group(2, 0), new byte[Mesh.LARGE_MESSAGE_BYTES]);

                do {
                    one.mesh.sendAhead(group(2, 0), new byte[1]);
                } while (delivered.poll(50, TimeUnit.MILLISECONDS) == null);

                assertThat(one.mesh.isCarrying(group(2, 0))).isTrue();
                write(stuck, new Greeting(Versions.CLUSTER, 0, 2, 7, 1, 0, two.address()));
                awaitEndOfCarrying();
            }
        }
    }

    /** A leader whose appends never arrive must not seem alive, or no other would be elected. */
    @Test
    void smallMessagesStopGoingAheadWhileTheLargeOnesGetNowhere() throws Exception {
        open(two, 0);
        try (var path = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            inBackground(() ->
                    passOnlySmallPackets(path, Addresses.parse(two.address()).getPort()));
            one.mesh.locate(2, "127.0.0.1:" + path.getLocalPort());
            sendUntilDelivered();

            long longestGapNanos = 0;
            long heardAtNanos = System.nanoTime();
            for (int beat = 0; beat < 150; beat++) {
                if (!one.mesh.isCarrying(group(2, 0))) {
                    one.mesh.send(group(2, 0), new byte[Mesh.LARGE_MESSAGE_BYTES]);
                }
                one.mesh.sendAhead(group(2, 0), new byte[1]);
                Thread.sleep(20);
                longestGapNanos = Math.max(longestGapNanos, System.nanoTime() - heardAtNanos);
                heardAtNanos = delivered.drainTo(new ArrayList<>()) > 0 ? System.nanoTime() : heardAtNanos;
            }

            assertThat(longestGapNanos).isGreaterThan(TimeUnit.MILLISECONDS.toNanos(500));
        }
    }

    @Test
    void aPathThatLosesAllLargePacketsIsFoundOut() throws Exception {
        open(two, 0);
        try (var path = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            inBackground(() ->
                    passOnlySmallPackets(path, Addresses.parse(two.address()).getPort()));
            one.mesh.locate(2, "127.0.0.1:" + path.getLocalPort());
            sendUntilDelivered();
            assertThat(one.mesh.hasBadPathTo(2)).isFalse();

            while (!one.mesh.hasBadPathTo(2)) {
                one.mesh.send(group(2, 0), new byte[3_000]);
                Thread.sleep(50);
            }
            assertThat(delivered).noneMatch(delivery -> delivery.message().length > 1);
        }
    }

    /** Two stalls of the receiver look like such a path, and leave one that is sound. */
    @Test
    void aSuspectedPathIsTrustedAsSoonAsItCarriesLargePackets() throws Exception {
        open(two, 0);
        try (var path = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            inBackground(() ->
                    passOnlySmallPackets(path, Addresses.parse(two.address()).getPort()));
            one.mesh.locate(2, "127.0.0.1:" + path.getLocalPort());
            while (!one.mesh.hasBadPathTo(2)) {
                one.mesh.send(group(2, 0), new byte[3_000]);
                Thread.sleep(50);
            }

            one.mesh.locate(2, two.address());

            while (one.mesh.hasBadPathTo(2)) {
                Thread.sleep(50);
            }
            sendUntilDelivered();
        }
    }

    private static void passOnlySmallPackets(ServerSocket path, int port) throws IOException {
        while (true) {
            Socket near = path.accept();
            var far = new Socket(InetAddress.getLoopbackAddress(), port);
            inBackground(() -> far.getInputStream().transferTo(near.getOutputStream()));
            inBackground(() -> {
                try (near;
                        far) {
                    byte[] packet = new byte[1_000];
                    for (int n; (n = near.getInputStream().read(packet)) > 0 && n < packet.length; ) {
                        far.getOutputStream().write(packet, 0, n);
                    }
                    near.getInputStream().transferTo(OutputStream.nullOutputStream());
                }
            });
        }
    }

    private interface SocketWork {
        void run() throws IOException;
    }

    private static void inBackground(SocketWork work) {
        var thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException closed) {
                // That is how each of these threads ends.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    private void awaitEndOfCarrying() throws InterruptedException {
        while (one.mesh.isCarrying(group(2, 0))) {
            Thread.sleep(10);
        }
    }

    @Test
    void aServerThatIsBusyForSecondsCanStillBeConnectedTo() throws Exception {
        open(two, 0);
        var busy = new CompletableFuture<Void>().completeOnTimeout(null, 2, TimeUnit.SECONDS);
        two.loops.get(0).execute(busy::join);

        one.mesh.send(group(2, 0), new byte[1]);

        assertThat(delivered.poll(20, TimeUnit.SECONDS)).isNotNull();
    }

    @Test
    void aMalformedMessageCostsOnlyItsConnection() throws Exception {
        two.mesh.open(Mailbox.Kind.GROUP, 1, two.loops.get(0), (from, message) -> {
            throw new MalformedException("nonsense");
        });
        open(two, 0);
        one.mesh.send(group(2, 1), new byte[1]);

        while (one.mesh.counters().failedConnections().sum() == 0) {
            Thread.sleep(10);
        }
        sendUntilDelivered();
    }

    @Test
    void mismatchedServersAreToldWhy() throws Exception {
        two.mesh.joinCluster(0xA);

        assertThat(answerTo(new Greeting(new Versions(98, 99), 0xA, 1, 7, 2, 0, "a:1")))
                .contains(Versions.CLUSTER + ", not versions 98 to 99");
        assertThat(answerTo(new Greeting(Versions.CLUSTER, 0xB, 1, 7, 2, 0, "a:1")))
                .contains("000a and server 1 in cluster");
        assertThat(answerTo(new Greeting(Versions.CLUSTER, 0xA, 1, 7, 3, 0, "a:1")))
                .contains("server 2's, not server 3's");
        assertThat(answerTo(new Greeting(Versions.CLUSTER, 0xA, 2, 7, 2, 0, "a:1")))
                .contains("each needs its own");
    }

    @Test
    void aServerThatLearnsOfAnotherClusterIsNoLongerHeard() throws Exception {
        two.mesh.joinCluster(0xA);
        open(two, 0);
        one.mesh.send(group(2, 0), new byte[1]);
        delivered.take();

        one.mesh.joinCluster(0xB);
        one.mesh.send(group(2, 0), new byte[1]);

        assertThat(delivered.poll(500, TimeUnit.MILLISECONDS)).isNull();
    }

    @Test
    void aServerWithoutAClusterKeepsTheAddressOfASeedWhoseIdAnotherClusterHasToo() throws Exception {
        open(one, 0);
        try (var foreign = new Endpoint(2, Map.of("seeds.1", one.address()))) {
            foreign.mesh.joinCluster(0xB);
            foreign.mesh.send(group(1, 0), new byte[1]);
            delivered.take();

            assertThat(one.mesh.addressBook().addressOf(2)).isEqualTo(two.address());
        }
    }

    @Test
    void aServerWithoutAClusterDoesNotTakeTwoClustersServersForTwins() throws Exception {
        open(two, 0);
        one.mesh.joinCluster(0xB);
        sendUntilDelivered();

        assertThat(answerTo(new Greeting(Versions.CLUSTER, 0xA, 1, 77, 2, 0, "127.0.0.1:1")))
                .isEmpty();

        two.mesh.joinCluster(0xA);
        try (var live = new Endpoint(1, Map.of("seeds.2", two.address()))) {
            live.mesh.joinCluster(0xA);
            while (delivered.stream().noneMatch(delivery -> delivery.message().length == 2)) {
                live.mesh.send(group(2, 0), new byte[2]);
                Thread.sleep(10);
            }
        }
    }

    @Test
    void aSecondServerWithOneIdIsNeverHeardAndIsToldToEnd() throws Exception {
        two.mesh.joinCluster(0xA);
        open(two, 0);
        sendUntilDelivered();

        // A copied configuration advertises the original's address, too.
        for (var more : List.of(Map.entry("zone", "elsewhere"), Map.entry("advertise", one.address()))) {
            try (var twin = new Endpoint(1, Map.ofEntries(Map.entry("seeds.2", two.address()), more))) {
                sendUntilToldToEnd(twin, one.address());
            }
        }
        sendUntilDelivered();
    }

    @Test
    void aServerThatWasReplacedWhilePausedIsNoLongerHeard() throws Exception {
        two.mesh.joinCluster(0xA);
        open(two, 0);
        sendUntilDelivered();
        var paused = new CompletableFuture<Void>().completeOnTimeout(null, 50, TimeUnit.SECONDS);
        one.loops.get(0).execute(paused::join);

        try (var standIn = new Endpoint(1, Map.of("seeds.2", two.address()))) {
            standIn.mesh.send(group(2, 0), new byte[1]);
            while (two.mesh.runs().seat(1).isHeldBy(one.mesh.greeting(2, 0).run())) {
                Thread.sleep(10);
            }
            delivered.take();
            paused.complete(null);

            sendUntilToldToEnd(one, standIn.address());
        }
    }

    @Test
    void aServerEndsAsATwinOnlyOnceItsJudgeKnowsAsMuchAsItself() throws Exception {
        two.mesh.joinCluster(0xA);
        two.mesh.noteDirectory(5);
        open(two, 0);
        sendUntilDelivered();

        try (var replacement = new Endpoint(1, Map.of("seeds.2", two.address()))) {
            replacement.mesh.noteDirectory(6);
            while (replacement.mesh.counters().failedConnections().sum() < 3 && replacement.failures.isEmpty()) {
                replacement.mesh.send(group(2, 0), new byte[2]);
                Thread.sleep(10);
            }
            assertThat(replacement.failures).isEmpty();

            two.mesh.noteDirectory(6);
            sendUntilToldToEnd(replacement, one.address());
        }
    }

    private void sendUntilToldToEnd(Endpoint twin, String otherAddress) throws InterruptedException {
        byte[] mark = {9, 9};
        while (twin.failures.isEmpty()) {
            twin.mesh.send(group(2, 0), mark);
            Thread.sleep(10);
        }
        assertThat(twin.closeAndTakeFailures().get(0)).hasMessageContaining("id 1 is running at " + otherAddress);
        assertThat(delivered).noneMatch(delivery -> Arrays.equals(delivery.message(), mark));
    }

    private void sendToAllGroups() throws InterruptedException {
        one.loops
                .get(1)
                .execute(() -> IntStream.range(0, 400)
                        .forEach(group -> one.mesh.send(group(2, group), new byte[] {(byte) (group % 3)})));
        for (int count = 0; count < 400; count++) {
            Delivery delivery = delivered.take();
            assertThat(delivery.loop()).isSameAs(two.loops.get(delivery.message()[0]));
        }
    }

    private void open(Endpoint endpoint, Mailbox.Kind kind, int loopIndex) {
        endpoint.mesh.open(
                kind,
                0,
                endpoint.loops.get(loopIndex),
                (from, message) -> delivered.add(new Delivery(from, message, NettyLoop.current())));
    }

    private void sendUntilDelivered() throws InterruptedException {
        do {
            one.mesh.send(group(2, 0), new byte[1]);
        } while (delivered.poll(50, TimeUnit.MILLISECONDS) == null);
    }

    private String answerTo(Greeting greeting) throws IOException {
        try (Socket socket = two.connect()) {
            new DataOutputStream(socket.getOutputStream()).writeInt(Preamble.PEER.magic());
            write(socket, greeting);
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private static void write(Socket socket, Greeting greeting) throws IOException {
        socket.getOutputStream().write(ByteBufUtil.getBytes(new Tagged(Tags.GREETING, greeting.encode()).toBuffer()));
    }

    private void open(Endpoint at, int group) {
        at.mesh.open(
                Mailbox.Kind.GROUP,
                group,
                at.loops.get(group % 3),
                (from, message) -> delivered.add(new Delivery(from, message, NettyLoop.current())));
    }

    private static Mailbox group(int server, int number) {
        return new Mailbox(server, Mailbox.Kind.GROUP, number);
    }
}
