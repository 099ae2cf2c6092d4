package dev.hawser.server.store.turns;

import static dev.hawser.server.store.safety.ScriptedGroup.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.commit.PlainParts;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup.QueueForTurn;
import dev.hawser.server.store.claims.ClaimTable;
import dev.hawser.server.store.log.Command;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AdmittedTest {
    private static final TxId ID = new TxId(0, 1, 1);

    /** These have the same lists. */
    private static final List<Integer> SHARES = List.of(1, 4_097);

    private final Random random = new Random(1);

    private record UnderWay(Admitted.Entry entry, List<Claim> claims, boolean leavesMarks) {
        boolean spoils(Claim turn) {
            return claims.stream().anyMatch(own -> overlap(own, turn) && Threats.spoils(own, leavesMarks, turn));
        }
    }

    @Test
    void findsAThreatExactlyWhenASearchThroughAllAttemptsDoes() {
        var admitted = new Admitted(new SearchRations(() -> 0));
        List<UnderWay> model = new ArrayList<>();
        for (int step = 0; step < 10_000; step++) {
            Attempt attempt = randomAttempt();
            var command = new Command.Validate(
                    random.nextInt(8) == 0 ? List.of(1, 2) : List.of(1),
                    random.nextInt(8) == 0 ? attempt : plain(attempt),
                    true);
            model.add(new UnderWay(admitted.add(command), Claim.of(attempt), command.leavesMarks()));
            while (model.size() > step % 200) {
                admitted.remove(model.remove(random.nextInt(model.size())).entry());
            }
            if (!model.isEmpty() && random.nextBoolean()) {
                admitted.remove(
                        model.remove(random.nextInt(Math.min(5, model.size()))).entry());
            }
            Claim claim = randomClaim();

            Admitted.Entry threat = admitted.threatTo(ticketFor(claim));

            List<Admitted.Entry> expected = model.stream()
                    .filter(other -> other.spoils(claim))
                    .map(UnderWay::entry)
                    .toList();
            assertThat(threat == null ? expected.isEmpty() : expected.contains(threat))
                    .as("step %s", step)
                    .isTrue();
        }
    }

    @Test
    void aPlainAttemptMeetsTheSameClaimsAsADecodedOne() {
        for (int step = 0; step < 5_000; step++) {
            var table = new ClaimTable<Integer>(Comparator.naturalOrder());
            table.add(List.of(randomClaim(), randomClaim(), randomClaim()), 1);
            Attempt attempt = randomAttempt();

            assertThat(table.mayMeet(plain(attempt))).isEqualTo(table.mayMeet(attempt));
        }
    }

    private static boolean overlap(Claim one, Claim other) {
        return one.share() == other.share() && one.span().overlaps(other.span());
    }

    private static Attempt plain(Attempt attempt) {
        var out = new ByteWriter(64);
        attempt.writeWithDigest(out);
        Attempt plain = Attempt.readToDecide(out.toSlice().reader());
        assertThat(plain.parts()).isInstanceOf(PlainParts.class);
        return plain;
    }

    private static Ticket ticketFor(Claim claim) {
        var request = new QueueForTurn(0, ID, 1, 1, QueueForTurn.Scope.ONE_GROUP, false, 1, 1, 1, "", List.of(claim));
        return new Ticket(request, new Lanes.Lane(new Mailbox(1, Mailbox.Kind.LANE, 0), 0), 0);
    }

    private Attempt randomAttempt() {
        List<Part> parts = SHARES.stream()
                .map(share ->
                        new Part(share, List.of(randomKey()), List.of(), List.of(put(randomKey()), put(randomKey()))))
                .toList();
        return new Attempt(ID, 1, 1, 1, 0, parts);
    }

    private Claim randomClaim() {
        int from = random.nextInt(100);
        Span span = random.nextInt(20) > 0 ? key(from) : new KeyRange(key(from), key(from + 3));
        return new Claim(SHARES.get(random.nextInt(2)), span, Claim.Mode.values()[random.nextInt(3)]);
    }

    private Key randomKey() {
        return key(random.nextInt(100));
    }

    private static Key key(int number) {
        return Key.EMPTY.plusLong(number);
    }
}
