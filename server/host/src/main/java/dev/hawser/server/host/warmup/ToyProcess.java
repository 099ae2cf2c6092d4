package dev.hawser.server.host.warmup;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.Server;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.sessions.LocalProcess;
import java.util.List;

/** Just enough of a client to keep a gateway busy.  */
final class ToyProcess extends LocalProcess {
    private static final Key HOT = Key.of("hot");
    private static final long LEASE_MICROS = Micros.ofMillis(50);

    private final Loop loop;
    private final long origin;

    private List<Integer> shares = List.of();
    private ToGateway.Open open = new ToGateway.Open(1, List.of(), true);
    private long view;
    private long birth;
    private int commits;

    ToyProcess(Loop loop, Server server, long origin) {
        this.loop = loop;
        this.origin = origin;
        connect(server.accept(0, this));
        say(new ToGateway.Hello(ToGateway.VERSION, 0, "", 0, List.of()));
    }

    /** Takes another's place at another gateway. */
    ToyProcess(Loop loop, Server server, ToyProcess earlier) {
        this.loop = loop;
        origin = earlier.origin;
        shares = earlier.shares;
        view = earlier.view;
        birth = earlier.birth;
        earlier.disconnect();
        connect(server.accept(0, this));
        say(new ToGateway.Hello(ToGateway.VERSION, 0, "", view, shares));
    }

    int commits() {
        return commits;
    }

    void open(List<String> names) {
        open = new ToGateway.Open(1, names, true);
        say(open);
    }

    /** Commits to one share and to all, and queues for a turn on a key that others want too. */
    void work(int round) {
        Key key = Key.of("own").plusLong(origin).plusLong(round);
        submit(nextId(), shares.subList(0, 1), key);
        submit(nextId(), shares, key.plusLong(1));
        List<Claim> claims = List.of(new Claim(shares.get(0), HOT, Claim.Mode.WRITE));
        say(new ToGateway.AskTurn(nextId(), 1, 0, LEASE_MICROS, 0, Micros.ofSeconds(1), "warm-up", claims));
        say(new ToGateway.Probe(round + 1));
    }

    private TxId nextId() {
        birth = Math.max(birth + 1, view);
        return new TxId(Identity.UNRESTRICTED.owner(), origin, birth);
    }

    private void submit(TxId id, List<Integer> touched, Key key) {
        List<Write> writes = List.of(new Change.Put(key, Fields.of("at", new byte[] {1})));
        List<Part> parts = touched.stream()
                .map(share -> new Part(share, List.of(key), List.of(), writes))
                .toList();
        say(new ToGateway.Submit(new Attempt(id, 1, 0, view, 0, parts)));
    }

    private void say(Message message) {
        post(message.encode());
    }

    @Override
    protected void hear(List<ToProcess> messages) {
        for (ToProcess message : messages) {
            if (message instanceof ToProcess.Opened opened) {
                shares = opened.shares().stream().sorted().toList();
            } else if (message instanceof ToProcess.Ticket ticket) {
                loop.execute(() -> say(new ToGateway.Confirm(ticket.ticket(), open)));
            } else if (message instanceof ToProcess.FrameEnd end) {
                view = end.view();
            } else if (message instanceof ToProcess.AskReceipt) {
                loop.execute(this::giveReceipt);
            } else if (message instanceof ToProcess.Committed) {
                commits++;
            } else if (message instanceof ToProcess.TurnGranted granted) {
                loop.execute(() -> submit(granted.id(), shares.subList(0, 1), HOT));
            }
        }
    }
}
