package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.SharedMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow transaction reads the even keys of a map. Rivals write one of those, and bystanders the odd keys in between. */
class WideTurnTest {
    private final Scenario story = new Scenario(3, 3, 1);
    private final Writers wide = new Writers(story, 1);
    private final Writers rivals = new Writers(story, 2);
    private final Writers bystanders = new Writers(story, 4);

    @ParameterizedTest
    @ValueSource(ints = {600, 20_000})
    void aWideRerunHoldsOffOnlyTheWritersOfItsOwnKeys(int keys) {
        rivals.repeat("rival", (writer, tx) -> slots(writer).put(tx, key(2 * keys - 2), "taken"));
        bystanders.repeat("bystander", (writer, tx) -> {
            slots(writer).put(tx, key(101 + 2 * bystanders.all.indexOf(writer)), "taken");
        });
        wide.repeat("stocktaking", (writer, tx) -> {
            SharedMap<String, String> slots = slots(writer);
            for (int slot = 0; slot < 2 * keys; slot += 2) {
                slots.get(tx, key(slot));
            }
            writer.rewrite(tx, "share0", "stocktakings");
            writer.thinkMillis(400);
        });

        wide.finish();
        bystanders.finish();

        assertThat(wide.mostAttempts()).isEqualTo(2);
        assertThat(bystanders.mostAttempts()).isEqualTo(1);
        assertThat(bystanders.longestWaitMillis()).isLessThan(50);
    }

    private static SharedMap<String, String> slots(Writer writer) {
        return writer.share("share0").map("slots", String.class);
    }

    private static String key(int slot) {
        return "%06d".formatted(slot);
    }
}
