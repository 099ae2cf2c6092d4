package dev.hawser.server.store.claims;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Claim.Mode;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClaimTableTest {
    private final Random random = new Random(1);
    private final ClaimTable<Integer> table =
            new ClaimTable<>(holder -> holder / 3, Comparator.<Integer>naturalOrder());

    @Test
    void findsTheSameHoldersAsASearchThroughAllClaims() {
        NavigableMap<Integer, List<Claim>> model = new TreeMap<>();
        for (int step = 0; step < 3_000; step++) {
            int holder = random.nextInt(12);
            List<Claim> held = model.remove(holder);
            if (held != null) {
                table.remove(held, holder);
            } else {
                List<Claim> claims = IntStream.range(0, 1 + random.nextInt(60))
                        .mapToObj(i -> randomClaim())
                        .toList();
                model.put(holder, claims);
                table.add(random.nextBoolean() ? claims : Claim.withoutOverlaps(claims), holder);
            }

            Claim claim = randomClaim();
            var expected = new TreeSet<>(model.keySet());
            expected.removeIf(other ->
                    Objects.requireNonNull(model.get(other)).stream().noneMatch(theirs -> clash(claim, theirs)));
            Set<Integer> found = new TreeSet<>();
            table.forEachOverlapping(claim, other -> {
                if (other.claim().mode().conflictsWith(claim.mode())) {
                    found.add(other.holder());
                }
            });
            var before = table.findLastRangeBefore(
                    holder,
                    claim,
                    ClaimTable.Allowance.UNLIMITED,
                    other -> other.claim().mode().conflictsWith(claim.mode()));
            assertThat(found).isEqualTo(expected);
            expected.removeIf(other -> Objects.requireNonNull(model.get(other)).stream()
                    .noneMatch(theirs -> theirs.span() instanceof KeyRange && clash(claim, theirs)));
            assertThat(before == null ? null : before.holder()).isEqualTo(expected.lower(holder));
        }
    }

    @Test
    void thousandsOfOverlappingClaimsMeetEachOtherOnlyOnce() {
        List<Claim> claims = new ArrayList<>();
        for (int i = 0; i < 2_000; i++) {
            claims.add(new Claim(1, new KeyRange(key(i), key(5_000 + i)), Mode.READ));
            claims.add(new Claim(1, key(3_000), Mode.READ));
        }
        table.add(claims, 1);

        int[] meetings = new int[1];
        Claim.withoutOverlaps(claims).forEach(claim -> table.forEachOverlapping(claim, held -> meetings[0]++));

        assertThat(meetings[0]).isLessThanOrEqualTo(2 * claims.size());
    }

    private static boolean clash(Claim one, Claim other) {
        return one.share() == other.share()
                && one.span().overlaps(other.span())
                && one.mode().conflictsWith(other.mode());
    }

    private Claim randomClaim() {
        int from = random.nextInt(200);
        Span span = random.nextBoolean() ? key(from) : new KeyRange(key(from), key(from + 1 + random.nextInt(20)));
        return new Claim(1 + random.nextInt(2), span, Mode.values()[random.nextInt(3)]);
    }

    private static Key key(int number) {
        return Key.EMPTY.plusLong(number);
    }
}
