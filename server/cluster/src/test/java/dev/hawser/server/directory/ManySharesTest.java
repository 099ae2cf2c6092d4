package dev.hawser.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.server.shares.IdRanges;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the shares with a plain map, at a size at which their runs are split and joined. */
class ManySharesTest {
    @Test
    void everyQuestionHasThePlainAnswerInTheOriginalAndInACopyThatFollows() {
        var random = new Random(1);
        var plain = new TreeMap<Integer, ShareEntry>();
        Shares shares = Shares.NONE;
        Shares copy = Shares.NONE;
        for (int step = 0; step < 4_000; step++) {
            if (step % 1_000 == 0 || random.nextInt(10) == 0) {
                List<String> names = IntStream.range(0, step % 1_000 == 0 ? 600 : 1)
                        .mapToObj(unused -> "s" + random.nextLong())
                        .toList();
                shares = shares.create(names, name -> 0, 0, List.of(1, 2), SharePlacement.SPREAD, name -> 0);
                names.stream()
                        .map(shares::get)
                        .map(Objects::requireNonNull)
                        .forEach(share -> plain.put(share.id(), share));
            }
            ShareEntry share = Objects.requireNonNullElse(
                            plain.floorEntry(random.nextInt(shares.highestId())), plain.firstEntry())
                    .getValue();
            if (random.nextInt(5) < 3) {
                shares = shares.without(share);
                plain.remove(share.id());
            } else {
                ShareEntry next = random.nextInt(9) == 0
                        ? share.beingDeleted()
                        : share.isMoving() ? share.afterMove(share.movingTo()) : share.moving(3 - share.group(), false);
                shares = shares.with(next);
                plain.put(share.id(), next);
            }
            if (random.nextInt(100) == 0) {
                var out = new ByteWriter();
                shares.write(out, copy.revision(), random.nextBoolean() ? copy.deleted() : IdRanges.NONE);
                copy = Objects.requireNonNull(copy.read(out.toSlice().reader()));
                assertAgrees(shares, plain);
                assertAgrees(copy, plain);
            }
        }
    }

    private static void assertAgrees(Shares shares, SortedMap<Integer, ShareEntry> plain) {
        List<ShareEntry> all = List.copyOf(plain.values());
        assertThat(shares.stream().toList()).isEqualTo(all);
        assertThat(shares.count()).isEqualTo(all.size());
        assertThat(shares.moving())
                .isEqualTo(all.stream().filter(ShareEntry::isMoving).toList());
        assertThat(shares.deleting())
                .isEqualTo(all.stream().filter(ShareEntry::deleting).toList());
        assertThat(shares.moved().toList())
                .isEqualTo(all.stream().filter(share -> share.moves() > 0).toList());
        assertThat(shares.countIn(2))
                .isEqualTo(all.stream().filter(share -> share.group() == 2).count());
        assertThat(IntStream.rangeClosed(0, shares.highestId() + 1))
                .allMatch(id -> Objects.equals(shares.get(id), plain.get(id)));
        assertThat(shares.inNaturalOrder().stream()
                        .map(share -> shares.ordinalOf(share.id()))
                        .toList())
                .isEqualTo(IntStream.range(0, all.size()).boxed().toList());
    }
}
