package dev.hawser.server.store.turns;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Claim.Mode;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup.QueueForTurn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TurnClaimsTest {
    private final Random random = new Random(1);
    private final TurnClaims table = new TurnClaims();
    private final Lanes.Lane lane = new Lanes(() -> 1).heardFrom(new Mailbox(1, Mailbox.Kind.LANE, 0), 0);
    private final List<Ticket> tickets = new ArrayList<>();
    private final Set<Ticket> leading = new HashSet<>();

    @Test
    void findsTheSameRivalAsASearchThroughAllClaims() {
        int found = 0;
        for (int step = 0; step < 30_000; step++) {
            change(step);

            Ticket asking = newTicket(step);
            Clash clash = Clash.values()[random.nextInt(Clash.values().length)];
            var query = new TurnClaims.Query(
                    clash,
                    TurnClaims.Among.values()[2 * random.nextInt(2)],
                    ticket -> ticket.request.id().birth() % 5 != 0);
            Seniority limit = random.nextBoolean() ? null : asking.seniority;
            Ticket expected = tickets.stream()
                    .filter(other -> query.among() == TurnClaims.Among.ALL || leading.contains(other))
                    .filter(other -> limit == null || other.seniority.compareTo(limit) < 0)
                    .filter(other -> query.test().test(other) && clashes(clash, asking, other))
                    .max(Comparator.comparing(other -> other.seniority))
                    .orElse(null);

            TurnClaims.Rival rival = table.nearest(
                    table.footprintOf(asking.claims()), query, limit, new SearchRations(() -> 0).begin(1));
            assertThat(rival == null ? null : rival.ticket()).isEqualTo(expected);
            found += rival == null ? 0 : 1;
        }
        assertThat(found).isBetween(5_000, 25_000);
    }

    @Test
    void eachKindOfClashIsBetweenTheModesThatItNames() {
        int read = Clash.bitOf(Mode.READ);
        int commute = Clash.bitOf(Mode.COMMUTE);
        int write = Clash.bitOf(Mode.WRITE);

        assertThat(Clash.CONFLICT.with(commute)).isEqualTo(read | write);
        assertThat(Clash.CONFLICT.with(read | commute)).isEqualTo(read | commute | write);
        assertThat(Clash.BOTH_WRITE.with(read | write)).isEqualTo(write);
        assertThat(Clash.WRITES_WHAT_IT_READS.with(read)).isZero();
        assertThat(Clash.READS_WHAT_IT_WRITES.with(read | write)).isEqualTo(commute | write);
    }

    private void change(int step) {
        if (tickets.size() <= random.nextInt(40)) {
            Ticket ticket = newTicket(step);
            tickets.add(ticket);
            table.add(ticket);
            return;
        }
        Ticket ticket = tickets.get(random.nextInt(tickets.size()));
        if (leading.remove(ticket)) {
            table.endLead(ticket);
        } else if (random.nextBoolean()) {
            leading.add(ticket);
            table.beginLead(ticket);
        } else {
            tickets.remove(ticket);
            table.remove(ticket);
        }
    }

    private static boolean clashes(Clash clash, Ticket own, Ticket other) {
        return own.claims().stream()
                .anyMatch(mine -> other.claims().stream()
                        .anyMatch(theirs -> mine.share() == theirs.share()
                                && mine.span().overlaps(theirs.span())
                                && clash.isBetween(mine, theirs)));
    }

    private Ticket newTicket(int birth) {
        List<Claim> claims =
                Stream.generate(this::randomClaim).limit(1 + random.nextInt(5)).toList();
        var request = new QueueForTurn(
                0,
                new TxId(1, 1, birth),
                1,
                random.nextInt(8),
                QueueForTurn.Scope.ONE_GROUP,
                false,
                1,
                1,
                1,
                "",
                claims);
        return new Ticket(request, lane, 0);
    }

    private Claim randomClaim() {
        int from = random.nextInt(15);
        Span span = random.nextInt(8) > 0 ? key(from) : new KeyRange(key(from), key(from + 1 + random.nextInt(4)));
        return new Claim(1 + random.nextInt(2), span, Mode.values()[random.nextInt(3)]);
    }

    private static Key key(int number) {
        return Key.EMPTY.plusLong(number);
    }
}
