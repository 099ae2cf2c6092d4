import dev.hawser.kernel.bytes.*;
import dev.hawser.kernel.commit.*;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.*;
import dev.hawser.kernel.wire.*;
import java.io.*;
import java.net.Socket;
import java.util.*;
import java.util.concurrent.*;

/**
 * Six sessions each send so many adds over two shares at once to a local cluster of three servers, and three others make one commit at a time.
 *
 * <p>Usage: java -cp 'LIB/*' Flood.java FIRST-PORT ADDS
 */
public class Flood {
    static final Map<String, Integer> counts = new ConcurrentSkipListMap<>();
    static volatile long lastFloodAnswer;
    final String kind;
    final DataOutputStream out;
    final ExecutorService replies = Executors.newSingleThreadExecutor();
    final CompletableFuture<List<Integer>> shares = new CompletableFuture<>();
    final Semaphore answers = new Semaphore(0);
    final long origin = new Random().nextLong();
    volatile long view;
    long birth;

    Flood(String kind, int port) throws Exception {
        this.kind = kind;
        var socket = new Socket("127.0.0.1", port);
        socket.setTcpNoDelay(true);
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        out.writeInt(0x48574331);
        say(new ToGateway.Hello(ToGateway.VERSION, 0, "", 0, List.of()));
        var open = new ToGateway.Open(1, List.of("berth", "yard"), true);
        var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        new Thread(() -> listen(in, open)).start();
        long[] probe = {0};
        Executors.newScheduledThreadPool(1).scheduleAtFixedRate(() -> say(new ToGateway.Probe(++probe[0])), 2_000, 250, TimeUnit.MILLISECONDS);
        shares.get();
    }

    void listen(DataInputStream in, ToGateway.Open open) {
        var packets = new PacketReader();
        try {
            for (long bytes = 0; ; ) {
                byte[] packet = in.readNBytes(in.readInt());
                long received = bytes += packet.length;
                for (ToProcess message : packets.read(packet)) {
                    switch (message) {
                        case ToProcess.Opened opened -> shares.complete(opened.shares().stream().sorted().toList());
                        case ToProcess.Welcome welcome -> say(open);
                        case ToProcess.Ticket ticket -> say(new ToGateway.Confirm(ticket.ticket(), open));
                        case ToProcess.FrameEnd end -> view = end.view();
                        case ToProcess.AskReceipt ask -> replies.execute(() -> say(new ToGateway.Receipt(received)));
                        case ToProcess.Goodbye goodbye -> count("ENDED " + goodbye.problem());
                        case ToProcess.Committed committed -> count("committed");
                        case ToProcess.Denied denied -> count("denied " + denied.denial().reason());
                        case ToProcess.Refused refused -> count("refused " + refused.problem().code());
                        case ToProcess.Failed failed -> shares.completeExceptionally(new IOException(failed.toString()));
                        default -> {}
                    }
                }
            }
        } catch (IOException ended) {
            count("CLOSED");
        }
    }

    void count(String what) {
        counts.merge(kind + " " + what, 1, Integer::sum);
        lastFloodAnswer = kind.equals("flood") ? System.currentTimeMillis() : lastFloodAnswer;
        answers.release();
    }

    synchronized void say(Message message) {
        try {
            byte[] bytes = message.encode();
            out.writeInt(bytes.length);
            out.write(bytes);
            out.flush();
        } catch (IOException ended) {
            // The listener reports it.
        }
    }

    void submit(int count, Write write) {
        List<Part> parts = shares.join().stream().map(share -> new Part(share, List.of(), List.of(), List.of(write))).toList();
        say(packet -> {
            for (int i = 0; i < count; i++) {
                birth = Math.max(birth + 1, view);
                new ToGateway.Submit(new Attempt(new TxId(0, origin, birth), 1, 0, view, 0, parts)).write(packet);
            }
        });
    }

    public static void main(String[] arguments) throws Exception {
        List<Flood> sessions = new ArrayList<>();
        for (int i = 0; i < 9; i++) {
            sessions.add(new Flood(i < 6 ? "flood" : "other", Integer.parseInt(arguments[0]) + i % 3));
        }
        Thread.sleep(1_000);
        long start = System.currentTimeMillis();
        for (Flood session : sessions) {
            new Thread(() -> {
                for (int sent = 0; session.kind.equals("flood") && sent < Integer.parseInt(arguments[1]); sent += 1_000) {
                    session.submit(1_000, new Change.Add(Key.of("counter"), 1));
                }
                while (session.kind.equals("other")) {
                    long sent = System.currentTimeMillis();
                    session.submit(1, new Change.Add(Key.of("own").plusLong(session.origin), 1));
                    session.answers.acquireUninterruptibly();
                    counts.merge("other, longest ms", (int) (System.currentTimeMillis() - sent), Math::max);
                    java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
                }
            }).start();
        }
        do {
            Thread.sleep(1_000);
        } while (System.currentTimeMillis() < Math.max(start, lastFloodAnswer) + 6_000);
        System.out.println(counts + " in " + (lastFloodAnswer - start) + " ms");
        System.exit(0);
    }
}
