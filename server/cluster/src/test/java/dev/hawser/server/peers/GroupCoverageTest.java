package dev.hawser.server.peers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.history.HistoryPosition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GroupCoverageTest {
    @Test
    void aReaderAtTheEndOfAFormerHoldersFilesHasLostNothing() {
        var former = new Coverage(2, List.of(new Coverage.Span(0, 50, 0, 900)), List.of(), 0);
        var coverage = new GroupCoverage(List.of(1), Map.of(1, former, 2, Coverage.none(2)));

        assertThat(coverage.isLostAfter(HistoryPosition.after(900))).isFalse();
    }

    @Test
    void aReaderBeforeTheStartOfTheHistoryHas() {
        var holder = new Coverage(2, List.of(new Coverage.Span(20, 50, 400, 900)), List.of(), 50);

        assertThat(new GroupCoverage(List.of(1), Map.of(1, holder)).isLostAfter(HistoryPosition.after(399)))
                .isTrue();
    }
}
