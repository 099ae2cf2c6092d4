package dev.hawser.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.bench.measure.Json;
import dev.hawser.bench.plan.Plan.Fault;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlacementTest {
    @Test
    void everyPageOfTheSharesIsRead() {
        Map<String, String> pageAfter =
                Map.of("", "{\"name\":\"a\",\"group\":1}", "a", "{\"name\":\"b\",\"group\":2}", "b", "");

        Map<String, Integer> groups = Placement.groupsByName("", arguments -> {
            String last = Json.read(arguments, JsonNode.class).path("share").asText();
            return Json.read("{\"shares\":[" + pageAfter.get(last) + "]}", JsonNode.class);
        });

        assertThat(groups).isEqualTo(Map.of("a", 1, "b", 2));
    }

    @Test
    void theSlowServerLeadsAnotherGroupThanTheHotOne() {
        var placement = withHotGroup(1, Map.of(1, List.of(2, 1, 3), 2, List.of(2, 3, 1), 3, List.of(3, 1, 2)));

        assertThat(placement.victimsOf(Fault.SLOW_SERVER)).containsExactly(3);
    }

    @Test
    void aStutterStrikesTheHotGroup() {
        var placement = withHotGroup(2, Map.of(1, List.of(1, 2, 3), 2, List.of(5, 6, 4)));

        assertThat(placement.victimsOf(Fault.STUTTER_LEADER)).containsExactly(5);
        assertThat(placement.victimsOf(Fault.STUTTER_SPELL)).containsExactly(5, 6, 4);
        assertThat(placement.victimsOf(Fault.STUTTER_FOLLOWER)).containsExactly(6);
        assertThatThrownBy(() -> placement.victimsOf(Fault.STUTTER_GATEWAY)).hasMessageContaining("only a gateway");
    }

    @Test
    void theLostServersTakeOneGroupAndSpareTheHotOne() {
        var placement = withHotGroup(1, Map.of(1, List.of(1, 2, 3), 2, List.of(2, 3, 4), 3, List.of(3, 4, 5)));

        List<Integer> victims = placement.victimsOf(Fault.LOSE_GROUP);

        assertThat(victims).containsExactly(2, 4);
        assertThat(placement.sharesLostWith(victims)).containsExactly(1);
    }

    @Test
    void onThreeStoresNoGroupCanBeLostAlone() {
        var placement = withHotGroup(1, Map.of(1, List.of(1, 2, 3), 2, List.of(2, 3, 1), 3, List.of(3, 1, 2)));

        assertThatThrownBy(() -> placement.victimsOf(Fault.LOSE_GROUP)).hasMessageContaining("needs more stores");
    }

    /** Share 0 is in group 1, share 1 in group 2, and share 2 in group 3. */
    private static Placement withHotGroup(int hot, Map<Integer, List<Integer>> replicas) {
        return new Placement(Map.of(), List.of(), replicas, List.of(1, 2, 3), hot);
    }
}
