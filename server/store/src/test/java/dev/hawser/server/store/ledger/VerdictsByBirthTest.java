package dev.hawser.server.store.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class VerdictsByBirthTest {
    @Test
    void agreesWithATreeAlsoWhenVerdictsComeLateOrStayLong() {
        var random = new SplittableRandom(1);
        var verdicts = new VerdictsByBirth();
        NavigableMap<Long, Verdict> expected = new TreeMap<>();
        for (long now = 20; now < 40_000; now++) {
            long birth = random.nextInt(10) == 0 ? random.nextLong(now) : now - random.nextInt(20);
            assertThat(verdicts.get(birth)).isEqualTo(expected.get(birth));
            var verdict = new Verdict(
                    random.nextBoolean() ? Verdict.Kind.COMMITTED : Verdict.Kind.DENIED,
                    birth,
                    random.nextInt(Integer.MAX_VALUE),
                    random.nextLong(),
                    random.nextInt(),
                    random.nextInt(20) == 0 ? List.of(1, 2) : List.of());
            if (expected.put(birth, verdict) == null) {
                verdicts.add(verdict);
            } else {
                verdicts.replace(verdict);
            }
            if (random.nextInt(now / 5000 % 2 == 0 ? 10 : 2000) == 0) {
                long from = random.nextInt(300) == 0 ? 0 : birth - random.nextInt(10);
                var removed = expected.subMap(from, true, birth, true).values();
                List<Verdict> shown = new ArrayList<>();
                shown.addAll(verdicts.remove(from, birth));
                assertThat(shown)
                        .isEqualTo(removed.stream()
                                .filter(each -> !each.groups().isEmpty())
                                .toList());
                removed.clear();
            }
            assertThat(verdicts.size()).isEqualTo(expected.size());
        }
        assertThat(verdicts.all()).isEqualTo(List.copyOf(expected.values()));
    }
}
