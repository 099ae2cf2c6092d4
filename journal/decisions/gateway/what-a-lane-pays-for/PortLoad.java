import dev.hawser.kernel.bytes.*;
import dev.hawser.kernel.commit.*;
import dev.hawser.kernel.keys.*;
import dev.hawser.kernel.objects.*;
import dev.hawser.kernel.runtime.*;
import dev.hawser.kernel.wire.*;
import dev.hawser.net.*;
import java.nio.file.*;
import java.util.*;

/** One gateway's part of the port, by processes that keep no copies.  PortLoad ADDRESS SECURITY-FOLDER peak|moves SECONDS */
public class PortLoad implements Link.Listener {
    static final Random R = new Random();
    static NettyLoop loop;
    static int shares, keys;
    static boolean moves;
    static int[] ids;
    static long committed, denied, frames;
    static long[] waits = new long[1 << 22];
    final Link link;
    final PacketReader reader = new PacketReader();
    final long origin = R.nextLong();
    final Map<Long, Long> open = new LinkedHashMap<>();
    final int first, width;
    long owner, view, birth, probes, shiftedAt;
    int extra = -1, request, loaded, inFlight;
    boolean ready, loader;
    ToGateway.Open opening;
    ByteWriter out = new ByteWriter();

    PortLoad(NettyDialer dialer, String address, String token, int first, int width) {
        this.first = first;
        this.width = width;
        link = dialer.dial(address, this);
        link.send(new ToGateway.Hello(10, 0, token, 0, List.of()).speakingUpTo(11).encode());
    }

    void say(Message m) {
        if (out.size() == 0) loop.execute(() -> { link.send(out.toArray()); out = new ByteWriter(); });
        m.write(out);
    }

    static byte[] object(int fields, int bytes) {
        byte[] all = Fields.NONE;
        for (int i = 0; i < fields; i++) { byte[] v = new byte[bytes]; R.nextBytes(v); all = Fields.merge(all, Fields.of("field" + i, v)); }
        return all;
    }

    static final byte[] BOX = object(6, 34), SLOT = object(1, 24), STATUS = object(1, 32);

    Key key(String kind) { return Key.of(kind + (100000 + R.nextInt(keys))); }

    void submit(List<Part> parts) {
        birth = Math.max(birth + 1, view);
        long oldest = open.isEmpty() ? birth : open.keySet().iterator().next();
        open.put(birth, System.nanoTime());
        var ack = new Acknowledgement.Delivered(List.of(new Acknowledgement.Births(1, oldest)));
        say(new ToGateway.Submit(new Attempt(new TxId(owner, origin, birth), 1, 0, view, ack, parts, 0), List.of(), "localMove"));
    }

    void commit() {
        if (!ready || open.size() > 3000) return;
        int share = ids[(first + R.nextInt(width)) % shares];
        Key box = key("containers/"), a = key("slots/"), b = key("slots/x");
        submit(List.of(!moves && R.nextBoolean()
                ? new Part(share, List.of(box), List.of(), List.of(new Change.Patch(box, STATUS)))
                : new Part(share, List.of(box, a, b), List.of(), List.of(new Change.Put(box, BOX), new Change.Put(a, SLOT), new Change.Put(b, SLOT)))));
    }

    void load() {
        int share = ids[loaded++];
        List<Write> puts = new ArrayList<>();
        for (int k = 0; k < keys; k++) puts.add(new Change.Put(Key.of("containers/" + (100000 + k)), BOX));
        for (int k = 0; k < keys; k++) puts.add(new Change.Put(Key.of("slots/" + (100000 + k)), SLOT));
        submit(List.of(new Part(share, List.of(), List.of(), puts)));
    }

    String name(int i) { return (moves ? "m" : "p") + (100 + i % shares); }

    void shift() {
        if (extra >= 0) say(new ToGateway.Close(ids[extra]));
        extra = (first + width + R.nextInt(4)) % shares;
        say(new ToGateway.Open(++request, List.of(name(extra)), false));
    }

    @Override
    public void onMessage(byte[] packet) {
        for (ToProcess m : reader.read(packet)) {
            if (m instanceof ToProcess.Welcome w) {
                owner = w.owner();
                List<String> names = new ArrayList<>();
                for (int i = 0; i < width; i++) names.add(name(first + i));
                say(opening = new ToGateway.Open(++request, names, true));
                loop.schedule(R.nextInt(250_000), () -> loop.every(250_000, () -> { say(reader.receipt()); say(new ToGateway.Probe(++probes)); }));
            } else if (m instanceof ToProcess.Opened o && o.request() == 1) {
                for (int i = 0; i < width; i++) ids[(first + i) % shares] = o.shares().get(i);
                shiftedAt = 1;
            } else if (m instanceof ToProcess.FrameEnd e) {
                frames++;
                view = e.view();
                if (!ready && shiftedAt > 0) {
                    ready = true;
                    if (loader) load(); else if (!moves && width < 10) shift();
                }
            } else if (m instanceof ToProcess.Ticket t) {
                say(new ToGateway.Confirm(t.ticket(), opening));
            } else if (m instanceof ToProcess.AskReceipt) {
                say(reader.receipt());
            } else if (m instanceof ToProcess.Committed c) {
                Long began = open.remove(c.id().birth());
                if (began != null) waits[(int) (committed++ % waits.length)] = System.nanoTime() - began;
                if (loader && loaded < shares) load(); else if (moves) for (int i = 0; i < 2 && open.size() < 1024; i++) commit();
            } else if (m instanceof ToProcess.Denied d) {
                denied++;
                open.remove(d.id().birth());
                if (moves) commit();
            } else if (m instanceof ToProcess.Goodbye || m instanceof ToProcess.Refused || m instanceof ToProcess.Failed) {
                System.out.println(m);
            }
        }
    }

    @Override public void onDrained() {}
    @Override public void onClosed(String reason) { System.out.println(reason); }

    public static void main(String[] a) throws Exception {
        moves = a[2].equals("moves");
        shares = moves ? 400 : 20; keys = moves ? 500 : 5500; ids = new int[shares];
        loop = new NettyLoop("load", Throwable::printStackTrace);
        var dialer = new NettyDialer(loop, Tls.trusting(Path.of(a[1], "authority.pem")));
        String token = Files.readString(Path.of(a[1], "admin.token")).strip();
        List<PortLoad> all = new ArrayList<>();
        loop.execute(() -> { all.add(new PortLoad(dialer, a[0], token, 0, shares)); all.get(0).loader = true; });
        while (committed < shares) Thread.sleep(50);
        if (!moves) {
            for (int i = 1; i < 158; i++) {
                int n = i;
                loop.execute(() -> all.add(new PortLoad(dialer, a[0], token, n % shares, n < 8 ? 17 : 4)));
                Thread.sleep(15);
            }
            loop.execute(() -> new Runnable() {
                double due = loop.nowMicros();
                public void run() {
                    for (; due <= loop.nowMicros(); due -= Math.log(R.nextDouble()) * 1e6 / 3000) {
                        all.get(R.nextInt(20) == 0 ? 8 + R.nextInt(150) : R.nextInt(8)).commit();
                        if (R.nextInt(1200) == 0) all.get(8 + R.nextInt(150)).shift();
                    }
                    loop.schedule((long) due - loop.nowMicros(), this);
                }
            }.run());
        } else loop.execute(all.get(0)::commit);
        System.out.println("loaded");
        for (int s = 0; s < Integer.parseInt(a[3]); s += 2) {
            long c = committed, f = frames, d = denied;
            Thread.sleep(2000 - System.currentTimeMillis() % 2000);
            long[] w = Arrays.copyOfRange(waits, (int) (c % waits.length), (int) Math.max(c % waits.length + 1, committed % waits.length));
            Arrays.sort(w);
            System.out.printf("GL %d commits=%d denied=%d frames=%d p50Us=%d p99Us=%d%n", System.currentTimeMillis() / 2000 * 2 - 2, (committed - c) / 2, (denied - d) / 2, (frames - f) / 2, w[w.length / 2] / 1000, w[w.length * 99 / 100] / 1000);
        }
        System.exit(0);
    }
}
