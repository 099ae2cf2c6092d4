package dev.hawser.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.wire.Versions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeeperChoiceTest {
    @Test
    void upToTwelveStoresWithReplicasAreAllKeepers() {
        assertThat(keepersOf(layout(12, apart(4, 3)))).isEqualTo(upTo(12));
        assertThat(keepersOf(layout(12, apart(2, 3)))).isEqualTo(upTo(6));
    }

    @Test
    void soAreSparesWhereAColdStartNeedsEveryOtherKeeper() {
        assertThat(keepersOf(layout(5, List.of(upTo(3), upTo(3))))).isEqualTo(upTo(5));
    }

    @Test
    void andUntilAllServersLeaveThemOut() {
        Layout layout = layout(12, apart(2, 3));

        assertThat(new KeeperChoice(layout, 11, store -> true).among(upTo(12))).isEqualTo(upTo(12));
    }

    @Test
    void aLargerClusterTakesFourWholeGroupsAndTwelveStoresAtLeast() {
        assertThat(keepersOf(layout(30, apart(10, 3)))).isEqualTo(upTo(12));
        assertThat(keepersOf(layout(30, apart(6, 5)))).isEqualTo(upTo(20));
        assertThat(keepersOf(layout(30, apart(30, 1)))).isEqualTo(upTo(12));
    }

    @Test
    void groupsThatShareAStoreAreTakenOrLeftTogether() {
        List<List<Integer>> groups = apart(5, 3);
        groups.add(List.of(3, 4, 5));
        assertThat(keepersOf(layout(18, groups))).isEqualTo(upTo(15));

        groups.add(List.of(6, 7, 8));
        assertThat(keepersOf(layout(18, groups))).isEqualTo(upTo(18));
    }

    @Test
    void moreAreTakenUntilNoZoneHasHalfOfThem() {
        IntFunction<String> inBlocks = store -> "zone" + (store - 1) / 8;

        assertThat(keepersOf(layout(24, inBlocks, apart(24, 1)))).isEqualTo(upTo(17));
    }

    @Test
    void aGroupWithAStoreDownGivesWayAndDoesNotComeBack() {
        Layout layout = layout(15, apart(5, 3));

        List<Integer> others = new KeeperChoice(layout, Versions.CLUSTER.newest(), store -> store != 2).among(upTo(15));

        assertThat(others).isEqualTo(upTo(15).subList(3, 15));
        StoreSet changed = layout.storeSet().changingTo(upTo(15), others).settledAt(0);
        assertThat(keepersOf(layout.with(changed))).isEqualTo(others);
    }

    private static List<Integer> keepersOf(Layout layout) {
        return new KeeperChoice(layout, Versions.CLUSTER.newest(), store -> true)
                .among(layout.storeSet().members());
    }

    private static Layout layout(int stores, List<List<Integer>> groups) {
        return layout(stores, store -> "zone" + store % 3, groups);
    }

    private static Layout layout(int stores, IntFunction<String> zoneOf, List<List<Integer>> groups) {
        List<ServerEntry> servers = upTo(stores).stream()
                .map(id -> new ServerEntry(
                        new Member(id, "store" + id, true, false, zoneOf.apply(id)), ServerEntry.Standing.ACTIVE))
                .toList();
        List<GroupEntry> entries = IntStream.rangeClosed(0, groups.size())
                .mapToObj(number -> GroupEntry.founded(number, groups.get(Math.max(0, number - 1)), 0, 0, false))
                .toList();
        return new Layout(
                groups.get(0).size(), true, servers, entries, StoreSet.first(upTo(stores)), Merges.NONE, Splits.NONE);
    }

    /** Returns groups that share no store. */
    private static List<List<Integer>> apart(int groups, int replicas) {
        List<List<Integer>> all = new ArrayList<>();
        for (int group = 0; group < groups; group++) {
            all.add(upTo((group + 1) * replicas).subList(group * replicas, (group + 1) * replicas));
        }
        return all;
    }

    private static List<Integer> upTo(int last) {
        return IntStream.rangeClosed(1, last).boxed().toList();
    }
}
