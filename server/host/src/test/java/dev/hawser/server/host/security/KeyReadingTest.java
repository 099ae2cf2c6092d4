package dev.hawser.server.host.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import java.security.Key;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeyReadingTest {
    private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
    private static final int STEPS = 40;

    /** The provider rotates its keys, while gateways fetch, ask each other, and restart with any clock. */
    @Test
    void noKeyThatAGatewayHasSeenWithdrawnCountsOnceItHasAnswered() throws Exception {
        List<KeySet> published = rotation();
        for (int seed = 0; seed < 500; seed++) {
            var random = new Random(seed);
            int current = 0;
            var gateways = new KeyReading[4];
            Arrays.fill(gateways, measured(published.get(0), START));
            List<Set<Key>> seenGoing = List.of(new HashSet<>(), new HashSet<>(), new HashSet<>(), new HashSet<>());
            for (int step = 1; step <= STEPS; step++) {
                Instant now = START.plusSeconds(step * 10L);
                int one = random.nextInt(gateways.length);
                int other = random.nextInt(gateways.length);
                KeyReading own = gateways[one];
                switch (random.nextInt(4)) {
                    case 0 -> current++;
                    case 1 -> {
                        gateways[one] = measured(published.get(current), now).after(own);
                        seenGoing.get(one).addAll(own.keys().all());
                        seenGoing.get(one).removeAll(published.get(current).all());
                    }
                    case 2 ->
                        gateways[one] = new KeyReading(
                                own.keys(),
                                KeyReading.withdrawnIn(own.text()),
                                true,
                                now.minusSeconds(random.nextInt(5_000)),
                                now);
                    default -> {
                        gateways[one] = own.orNewer(gateways[other], now.minusSeconds(3_600));
                        seenGoing.get(one).addAll(seenGoing.get(other));
                    }
                }
                assertThat(gateways[one].keys().all())
                        .as("seed %d, step %d", seed, step)
                        .noneMatch(seenGoing.get(one)::contains);
            }
        }
    }

    @Test
    void ofTwoSavedSetsThatEachHaveAKeyWhichTheOtherSawGoNeitherKeyCounts() throws Exception {
        List<JWK> keys = new ArrayList<>();
        while (keys.size() < 3) {
            keys.add(new ECKeyGenerator(Curve.P_256).generate());
        }
        KeySet first = KeySet.parse(new JWKSet(List.of(keys.get(0), keys.get(1))).toString());
        KeySet second = KeySet.parse(new JWKSet(List.of(keys.get(0), keys.get(2))).toString());
        KeyReading rotated = measured(second, START).after(measured(first, START));
        KeyReading rolledBack = measured(first, START).after(rotated);
        var stale = new KeyReading(second, rotated.withdrawn(), true, START, START);
        var newer = new KeyReading(first, rolledBack.withdrawn(), true, START, START);

        assertThat(stale.orNewer(newer, START).keys().all())
                .isEqualTo(KeySet.parse(new JWKSet(keys.get(0)).toString()).all());
        assertThat(stale.orNewer(rolledBack, START).keys()).isEqualTo(first);
    }

    private static KeyReading measured(KeySet keys, Instant at) {
        return new KeyReading(keys, List.of(), false, at, at);
    }

    /** Returns sets that add a key and withdraw the one before it, in turn. */
    private static List<KeySet> rotation() throws Exception {
        List<JWK> keys = new ArrayList<>();
        List<KeySet> sets = new ArrayList<>();
        while (sets.size() <= STEPS) {
            if (keys.size() == 2) {
                keys.remove(0);
            } else {
                keys.add(new ECKeyGenerator(Curve.P_256).generate());
            }
            sets.add(KeySet.parse(new JWKSet(keys).toString()));
        }
        return sets;
    }
}
