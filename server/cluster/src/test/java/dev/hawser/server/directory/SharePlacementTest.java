package dev.hawser.server.directory;

import static dev.hawser.server.directory.SharePlacement.NEIGHBOURS;
import static dev.hawser.server.directory.SharePlacement.SPREAD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharePlacementTest {
    private static final int GROUPS = 6;
    private static final List<String> YARD = names("yard/", 400);

    @Test
    void aFewSharesAreDealtOutInTurnInTheOrderNamed() {
        List<String> few = new ArrayList<>(names("yard/", 32));
        Collections.reverse(few);
        for (int atOnce : new int[] {1, 5, 32}) {
            Shares shares = create(Shares.NONE, few, atOnce, GROUPS, NEIGHBOURS);
            for (int i = 0; i < few.size(); i++) {
                assertThat(groupOf(shares, few.get(i))).isEqualTo(i % GROUPS + 1);
            }
        }
    }

    @Test
    void spreadingPartsEveryTwoNeighbours() {
        assertThat(runsIn(create(Shares.NONE, YARD, 400, GROUPS, SPREAD))).isEqualTo(400);
    }

    @Test
    void afterTheFirstFewSharesCreatedAtOnceInAnyOrderMakeOneRangeForEachGroup() {
        List<String> names = new ArrayList<>(YARD.subList(0, 32));
        names.addAll(shuffled(YARD.subList(32, 400)));

        Shares shares = create(Shares.NONE, names, 400, GROUPS, NEIGHBOURS);

        // The first range goes on from the last share that was dealt in turn.
        assertThat(runsIn(shares)).isEqualTo(32 + GROUPS - 1);
        assertThat(fullest(shares, GROUPS)).isEqualTo(67);
    }

    @Test
    void sharesCreatedByAndByMostlyJoinTheirNeighboursAndKeepTheGroupsEven() {
        List<String> backwards = new ArrayList<>(YARD);
        Collections.reverse(backwards);
        for (List<String> order : List.of(YARD, backwards, shuffled(YARD))) {
            for (int atOnce : new int[] {1, 8, 100}) {
                Shares shares = create(Shares.NONE, order, atOnce, GROUPS, NEIGHBOURS);

                assertThat(runsIn(shares)).isLessThan(YARD.size() / 3);
                assertThat(fullest(shares, GROUPS)).isLessThanOrEqualTo(76);
            }
        }
    }

    @Test
    void newGroupsTakeTheNewShares() {
        Shares before = create(Shares.NONE, YARD, 400, GROUPS, NEIGHBOURS);
        List<String> more = names("yard/399/", 120);

        Shares after = create(before, more, 1, GROUPS + 6, NEIGHBOURS);

        assertThat(more).allMatch(name -> groupOf(after, name) > GROUPS);
    }

    @Test
    void numbersSortByTheirValue() {
        List<String> inOrder = List.of("a", "a/2/x", "a/9", "a/10", "a/10/2", "a/10/11", "a/b", "b");

        assertThat(NaturalOrder.sorted(shuffled(inOrder))).isEqualTo(inOrder);
    }

    @Test
    void theLongestNameWithTheMostNumbersCanBePlaced() {
        List<String> names = new ArrayList<>(YARD);
        names.add("1/".repeat(Shares.MAX_NAME_BYTES / 2));

        assertThat(Shares.NONE
                        .create(names, name -> 0, 0, upTo(GROUPS), NEIGHBOURS, name -> 0)
                        .count())
                .isEqualTo(401);
    }

    private static Shares create(Shares first, List<String> names, int atOnce, int groups, SharePlacement placement) {
        Shares shares = first;
        for (int from = 0; from < names.size(); from += atOnce) {
            shares = shares.create(
                    names.subList(from, Math.min(names.size(), from + atOnce)),
                    name -> 0,
                    0,
                    upTo(groups),
                    placement,
                    name -> 0);
        }
        return shares;
    }

    private static List<Integer> upTo(int groups) {
        return IntStream.rangeClosed(1, groups).boxed().toList();
    }

    private static long runsIn(Shares shares) {
        return 1
                + IntStream.range(1, YARD.size())
                        .filter(i -> groupOf(shares, YARD.get(i)) != groupOf(shares, YARD.get(i - 1)))
                        .count();
    }

    private static int fullest(Shares shares, int groups) {
        return IntStream.rangeClosed(1, groups)
                .map(group -> shares.inGroup(group).size())
                .max()
                .orElseThrow();
    }

    private static int groupOf(Shares shares, String name) {
        return Objects.requireNonNull(shares.get(name)).group();
    }

    private static List<String> names(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
    }

    private static List<String> shuffled(List<String> names) {
        List<String> copy = new ArrayList<>(names);
        Collections.shuffle(copy, new Random(1));
        return copy;
    }
}
