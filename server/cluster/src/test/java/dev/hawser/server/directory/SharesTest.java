package dev.hawser.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.server.shares.IdRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SharesTest {
    @Test
    void aCopyOfAnyRevisionCatchesUpInOneUpdate() {
        var random = new Random(1);
        List<Shares> history = new ArrayList<>(List.of(Shares.NONE));
        Shares latest = Shares.NONE;
        for (int step = 0; step < 300; step++) {
            String name = "call/" + random.nextInt(12);
            ShareEntry share = latest.get(name);
            if (share == null) {
                latest = create(latest, name);
            } else {
                latest = share.deleting() ? latest.without(share) : latest.with(share.beingDeleted());
            }
            history.add(latest);
        }

        for (Shares copy : history) {
            Shares updated = Objects.requireNonNull(
                    copy.read(update(latest, copy.revision()).reader()));
            assertThat(updated.stream())
                    .containsExactlyElementsOf(latest.stream().toList());
            assertThat(updated.deleted()).isEqualTo(latest.deleted());
            assertThat(updated.withPrefix("")).isEqualTo(latest.withPrefix(""));
            assertThat(updated.stream().map(share -> updated.ordinalOf(share.id())))
                    .doesNotHaveDuplicates()
                    .allMatch(ordinal -> ordinal < updated.count());
        }
    }

    @Test
    void anUpdateForALaterRevisionIsNotTaken() {
        Shares first = create(Shares.NONE, "a");
        Shares second = create(first, "b");

        assertThat(Shares.NONE.read(update(second, first.revision()).reader())).isNull();
    }

    @Test
    void aMillionSharesThatComeAndGoLeaveAFewBytesAndNeverShareAnId() {
        Shares shares = create(Shares.NONE, "berths");
        for (int call = 0; call < 1_000_000; call++) {
            shares = create(shares, "call/" + call % 10);
            ShareEntry departed = shares.get("call/" + (call + 5) % 10);
            shares = departed == null ? shares : shares.without(departed);
        }

        assertThat(shares.count()).isEqualTo(6);
        assertThat(Objects.requireNonNull(shares.get("call/9")).id()).isEqualTo(1_000_001);
        assertThat(update(shares, 0).length()).isLessThan(200);
    }

    private static Shares create(Shares shares, String name) {
        return shares.create(List.of(name), unused -> 0, 0, List.of(1, 2, 3), SharePlacement.NEIGHBOURS, any -> 0);
    }

    private static Slice update(Shares shares, long knownRevision) {
        var out = new ByteWriter();
        shares.write(out, knownRevision, IdRanges.NONE);
        return out.toSlice();
    }
}
