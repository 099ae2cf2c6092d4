package dev.hawser.server.host.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.keys.Key;
import dev.hawser.server.json.JsonOutline;
import dev.hawser.server.json.TypedJson;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** See journal/bugs/a-typescript-union-hides-a-members-new-field.md. */
class SealedRecordsTest {
    private static final String LIFT = "{'$type': 'Lift', 'crane': 'QC1'}";
    private static final String NEWER_LIFT = "{'$type': 'Lift', 'crane': 'QC1', 'minutes': 5}";
    private static final String PAUSE = "{'$type': 'Pause', 'minutes': 3}";
    private static final String BY_MEMBER = "[{'$type': [{'Lift': ['crane']}, {'Pause': ['minutes']}]}]";
    private static final String TOGETHER = "['$type', 'crane', 'minutes']";

    @Test
    void aFieldIsKnownOnlyUnderItsOwnRecord() {
        for (String successor : new String[] {LIFT, PAUSE, null}) {
            assertThat(lost(NEWER_LIFT, successor, knows(BY_MEMBER)))
                    .containsExactly(List.of("$type", "Lift", "minutes"));
            assertThat(lost(NEWER_LIFT, successor, knows(TOGETHER))).contains(List.of("$type", "Lift", "minutes"));
            assertThat(lost(LIFT, successor, knows(BY_MEMBER))).isEmpty();
            assertThat(lost(PAUSE, successor, knows(BY_MEMBER))).isEmpty();
        }
    }

    @Test
    void aRecordThatIsSentBackLosesNothing() {
        assertThat(lost(NEWER_LIFT, NEWER_LIFT.replace("QC1", "QC2"), FieldNames.NONE))
                .isEmpty();
    }

    /** See journal/bugs/a-spread-moves-an-unknown-field-to-another-member.md. */
    @Test
    void butUnderAnotherNameItKeepsNoUnknownField() {
        assertThat(lost(NEWER_LIFT, NEWER_LIFT.replace("Lift", "Pause"), knows(BY_MEMBER)))
                .containsExactly(List.of("$type", "Lift", "minutes"));
        assertThat(lost(LIFT, LIFT.replace("Lift", "Pause"), knows(BY_MEMBER))).isEmpty();
    }

    /** See journal/bugs/an-http-put-replaces-an-unknown-member.md. */
    @Test
    void anUnknownRecordGivesWayToNoOtherWhateverItsFields() {
        for (String unknown : List.of("{'$type': 'Idle'}", LIFT.replace("Lift", "Idle"))) {
            for (String successor : List.of(LIFT, NEWER_LIFT, PAUSE, "{'crane': 'QC1'}", "7")) {
                for (String place : List.of("?", "[?]", "{'$map': [[1, ?]]}")) {
                    assertThat(lost(place.replace("?", unknown), place.replace("?", successor), knows(BY_MEMBER)))
                            .as("%s to %s in %s", unknown, successor, place)
                            .contains(List.of("$type", "Idle"));
                }
            }
        }
    }

    @Test
    void theLeaderLetsPassNothingThatIsLostAndTheRefusalNamesAllThatIsNeeded() {
        List<@Nullable String> values =
                new ArrayList<>(List.of(LIFT, NEWER_LIFT, PAUSE, "{'$type': 'Idle'}", "{'crane': 1}"));
        List.copyOf(values).forEach(value -> values.add("{'jobs': [" + value + "]}"));
        List<String> storable = List.copyOf(values);
        values.add(null);
        for (String names :
                List.of("[]", BY_MEMBER, TOGETHER, "[{'jobs': " + BY_MEMBER + "}]", "[{'jobs': " + TOGETHER + "}]")) {
            for (String stored : storable) {
                values.forEach(successor -> check(stored, successor, knows(names)));
            }
        }
    }

    @Test
    void aWriteThatKnowsARivalsRecordStaysBlind() {
        assertThat(new NamedFields().of(knows(BY_MEMBER), object(LIFT)).outsideIn(object(PAUSE)))
                .isEmpty();
        assertThat(new NamedFields().of(knows(BY_MEMBER), null).outsideIn(object(PAUSE)))
                .isEmpty();
        assertThat(new NamedFields().of(FieldNames.NONE, object(LIFT)).outsideIn(object(LIFT)))
                .isEmpty();
    }

    private static void check(String stored, @Nullable String successor, FieldNames knows) {
        List<List<String>> lost = lost(stored, successor, knows);
        if (lost.isEmpty()) {
            return;
        }
        var tree = new NamedFields().of(knows, successor == null ? null : object(successor));
        var needed = new FieldNames().addAll(Removals.refusal("yard", Key.of("a"), lost, knows, "discard").knows);

        assertThat(tree.outsideIn(object(stored)))
                .as("%s to %s", stored, successor)
                .isNotEmpty();
        assertThat(lost(stored, successor, needed))
                .as("%s to %s", stored, successor)
                .isEmpty();
    }

    private static List<List<String>> lost(String stored, @Nullable String successor, FieldNames knows) {
        return LostFields.of(object(stored), successor == null ? null : object(successor), knows, 9);
    }

    private static FieldNames knows(String json) {
        return FieldNames.parse(json.replace('\'', '"'));
    }

    private static byte[] object(String json) {
        return TypedJson.toObject(JsonOutline.parseValue(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8)));
    }
}
