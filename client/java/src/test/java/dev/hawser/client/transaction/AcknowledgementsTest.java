package dev.hawser.client.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Acknowledgement;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AcknowledgementsTest {
    /** A group sees one acknowledgement in so many, and keeps each outcome until one names it. */
    @ParameterizedTest
    @CsvSource({"1, 0, 1", "1, 0.01, 12", "30, 0, 12", "30, 0.01, 1", "30, 0.01, 12", "1000, 0.001, 1", "3, 0.5, 1"})
    void acknowledgementsNameNoUndeliveredIdAndLeaveOutFewOthers(int inProgress, double unknownShare, int groups) {
        var random = new Random(1);
        var acknowledgements = new Acknowledgements(0, 2);
        List<Acknowledgements.Gap> open = new ArrayList<>();
        NavigableSet<Long> undelivered = new TreeSet<>();
        NavigableSet<Long> kept = new TreeSet<>();
        Acknowledgements.Gap endless = acknowledgements.mint(5);
        undelivered.add(endless.id().birth());
        for (int call = 0; call < 100_000; call++) {
            Acknowledgements.Gap gap = acknowledgements.mint(call / 10 * 17L);
            assertThat(undelivered.add(gap.id().birth())).isTrue();
            open.add(gap);
            if (random.nextInt(groups) == 0) {
                kept.add(gap.id().birth());
                List<Acknowledgement.Births> ranges = ((Acknowledgement.Delivered) gap.acknowledgement()).ranges();
                assertThat(ranges).hasSizeLessThanOrEqualTo(Acknowledgement.Delivered.MAX_RANGES);
                for (Acknowledgement.Births range : ranges) {
                    assertThat(undelivered.ceiling(range.from())).isGreaterThanOrEqualTo(range.to());
                    kept.subSet(range.from(), range.to()).clear();
                }
            }
            if (open.size() >= inProgress) {
                Acknowledgements.Gap ended = open.remove(random.nextInt(open.size()));
                boolean isKnown = random.nextDouble() >= unknownShare;
                ended.onTold(isKnown);
                ended.onTold(true);
                if (isKnown) {
                    undelivered.remove(ended.id().birth());
                }
            }
        }

        kept.removeAll(undelivered);
        assertThat(kept.size()).isLessThan(Math.max(100, 10 * inProgress));
    }
}
