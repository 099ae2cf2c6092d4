package dev.hawser.server.gateway.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentStepsTest {
    private final Random random = new Random(1);

    /** Some entries come late, as those of commits across groups do, and the ring wraps around. */
    @Test
    void aChainGivesTheBytesOfATailOrNothing() {
        var steps = new RecentSteps(Long.MAX_VALUE);
        List<RecentSteps.Chain> chains = List.of(steps.new Chain(), steps.new Chain(), steps.new Chain());
        List<List<LogEntry>> logs = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        long time = 100;
        for (int step = 0; step < 5_000; step++) {
            var out = new ByteWriter();
            for (int left = 1 + random.nextInt(3); left > 0; left--) {
                int share = random.nextInt(10) == 0 ? 0 : 1 + random.nextInt(2);
                time += 1 + random.nextInt(3);
                logs.get(share).add(add(chains.get(share), out, time - (random.nextInt(20) == 0 ? 15 : 0)));
            }
            steps.endStep(out.toArray());
            if (step % 50 == 0) {
                for (int share = 0; share < chains.size(); share++) {
                    long after = time - random.nextInt(200);
                    assertThat(bytesOf(Objects.requireNonNull(chains.get(share).after(after))))
                            .isEqualTo(bytesOf(tailOf(logs.get(share)).after(after)));
                }
            }
        }
        assertThat(chains).allMatch(chain -> chain.after(500) == null);
    }

    @Test
    void stepsGoByAgeAndBySizeButTheLatestIsKept() {
        var steps = new RecentSteps(2_500);
        RecentSteps.Chain chain = steps.new Chain();
        for (long time = 1; time <= 3; time++) {
            step(steps, chain, time, 1_000);
        }
        assertThat(chain.after(0)).isNull();
        assertThat(Objects.requireNonNull(chain.after(1)).count()).isEqualTo(2);

        steps.dropThrough(2);
        assertThat(chain.after(1)).isNull();

        step(steps, chain, 4, 10_000);
        assertThat(chain.after(2)).isNull();
        assertThat(Objects.requireNonNull(chain.after(3)).count()).isOne();
    }

    private void step(RecentSteps steps, RecentSteps.Chain chain, long time, int otherBytes) {
        var out = new ByteWriter().writeRaw(new byte[otherBytes]);
        add(chain, out, time);
        steps.endStep(out.toArray());
    }

    private LogEntry add(RecentSteps.Chain chain, ByteWriter out, long time) {
        var entry = new LogEntry(time, new TxId(0, random.nextLong(), 1), Slice.of(new byte[random.nextInt(9)]));
        int start = out.size();
        entry.write(out);
        chain.add(time, start, out.size());
        return entry;
    }

    private static Entries tailOf(List<LogEntry> log) {
        var tail = new Tail();
        log.stream().sorted(LogEntry.ORDER).forEach(entry -> {
            var out = new ByteWriter();
            entry.write(out);
            tail.append(entry.time(), out.toSlice());
        });
        return tail.entries();
    }

    private static byte[] bytesOf(Entries entries) {
        Slice all = entries.encoded();
        return Arrays.copyOfRange(all.array(), all.offset(), all.offset() + all.length());
    }
}
