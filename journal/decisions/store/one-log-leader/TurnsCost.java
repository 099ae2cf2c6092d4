import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Silence;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup.QueueForTurn;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.ScriptedGroup;
import dev.hawser.server.store.turns.Admitted;
import dev.hawser.server.store.turns.Turns;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Times a leader's work on turns beside batches of 800 ordinary attempts. It takes the number of tickets, and needs the store's test classes. */
public class TurnsCost implements Turns.Host {
    private final Random random = new Random(1);
    private final List<TxId> granted = new ArrayList<>();
    private long now;
    private long births;
    private long digest;

    public static void main(String[] args) {
        new TurnsCost().run(Integer.parseInt(args[0]));
    }

    private void run(int tickets) {
        var turns = new Turns(new ScriptedGroup().state(), this, StoreSettings.DEFAULT, Silence.SHIPPED);
        var lane = new Mailbox(1, Mailbox.Kind.LANE, 0);
        long nanos = 0;
        for (int round = 0; round < 3_000; round++, now += 300) {
            List<Command.Validate> batch = new ArrayList<>();
            for (int i = 0; i < 800; i++) {
                batch.add(new Command.Validate(List.of(1), attempt(2 + random.nextInt(400), 50_000), true));
            }
            List<QueueForTurn> requests = new ArrayList<>();
            for (int i = round == 0 ? tickets : granted.size(); i > 0; i--) {
                Attempt lost = random.nextBoolean() ? attempt(1, 400) : attempt(2 + random.nextInt(400), 50_000);
                requests.add(new QueueForTurn(0, lost.id(), 1, lost.rank(), QueueForTurn.Scope.ONE_GROUP, false, 30_000,
                        1_000_000, Long.MAX_VALUE, "", Claim.of(lost)));
            }
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            List<Admitted.Entry> admitted = new ArrayList<>();
            for (Command.Validate command : batch) {
                digest += turns.requestOf(command.attempt().id()) + (turns.concern(command.attempt()) ? 2 : 1);
                admitted.add(turns.onAdmitted(command));
            }
            granted.forEach(id -> turns.spend(id, 1));
            granted.clear();
            requests.forEach(request -> turns.queue(lane, request));
            turns.grantReady();
            admitted.forEach(turns::onApplied);
            turns.grantReady();
            nanos += round < 1_500 ? 0 : ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
        }
        System.out.printf("%d tickets: %d ns an attempt; digest of all grants %x%n", tickets, nanos / 1_500 / 800, digest);
    }

    private Attempt attempt(int share, int keys) {
        int key = 1 + random.nextInt(keys);
        List<Span> reads = List.of(Key.EMPTY.plusLong(key - 1), Key.EMPTY.plusLong(key), Key.EMPTY.plusLong(key + 1));
        var part = new Part(share, reads, List.of(), List.of(ScriptedGroup.put(Key.EMPTY.plusLong(key))));
        var out = new ByteWriter(128);
        new Attempt(new TxId(0, random.nextLong(), ++births), 1, births, 1, 0, List.of(part)).writeWithDigest(out);
        return Attempt.readToDecide(out.toSlice().reader());
    }

    @Override
    public long nowMicros() {
        return now;
    }

    @Override
    public void grant(Mailbox lane, QueueForTurn request, long time) {
        granted.add(request.id());
        digest = 31 * digest + request.id().birth() + now;
    }
}
