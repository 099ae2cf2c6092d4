package dev.hawser.client.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.objects.Fields;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FieldCursorTest {
    @Test
    void aDifferenceHasJustTheFieldsThatDifferUnlessItIsTooLarge() {
        var random = new Random(1);
        int[] lengths = {0, 1, 127, 128};
        for (int round = 0; round < 5_000; round++) {
            var before = new ByteWriter();
            var after = new ByteWriter();
            var patch = new ByteWriter();
            for (String name : new String[] {"a", "ab", "b", "c".repeat(200), "é"}) {
                int was = lengths[random.nextInt(lengths.length)];
                int is = lengths[random.nextInt(lengths.length)];
                before.writeRaw(was == 0 ? Fields.NONE : Fields.of(name, new byte[was]));
                after.writeRaw(is == 0 ? Fields.NONE : Fields.of(name, new byte[is]));
                patch.writeRaw(is == was ? Fields.NONE : Fields.of(name, new byte[is]));
            }

            assertThat(FieldCursor.difference(before.toArray(), after.toArray(), patch.size() + 1))
                    .isEqualTo(patch.toArray());
            assertThat(FieldCursor.difference(before.toArray(), after.toArray(), patch.size()))
                    .isNull();
        }
    }
}
