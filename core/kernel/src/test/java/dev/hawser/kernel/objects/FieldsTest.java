package dev.hawser.kernel.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FieldsTest {
    @Test
    void theKernelLooksForANumberOrAnElementOnlyInTheFirstFieldSoThatAWideObjectCostsNothing() {
        byte[] element = Fields.of("e", new byte[] {0, 'x'});
        byte[] before = Fields.of("!", new byte[1]);

        assertThat(Counter.valueOf(Fields.merge(Counter.holding(7), element))).isEqualTo(7);
        assertThat(Counter.valueOf(Fields.merge(Counter.holding(7), before))).isZero();
        assertThat(ListOrder.elementIn(element).length()).isOne();
        assertThat(ListOrder.elementIn(Fields.merge(element, before)).length()).isZero();
    }

    @Test
    void aPatchSetsAddsAndRemovesFieldsAndKeepsTheRest() {
        byte[] merged =
                Fields.merge(fields("b", "1", "d", "2", "f", "3"), fields("a", "new", "d", "", "f", "4", "g", ""));

        assertThat(merged).isEqualTo(fields("a", "new", "b", "1", "f", "4"));
    }

    @Test
    void anEmptyExpectedValueMatchesOnlyAMissingField() {
        byte[] object = fields("a", "1", "c", "2");

        assertThat(Fields.matches(object, fields("b", "", "c", "2"))).isTrue();
        assertThat(Fields.matches(object, fields("a", ""))).isFalse();
        assertThat(Fields.matches(object, fields("c", "3"))).isFalse();
    }

    @Test
    void aStoredNullCountsAsAMissingField() {
        assertThat(Fields.matches(fields("a", "\0"), fields("a", ""))).isTrue();
        assertThat(Fields.matches(fields("b", "1"), fields("a", "\0"))).isFalse();
    }

    @Test
    void rejectsFieldsOutOfOrderAndObjectsWithEmptyValues() {
        assertThatThrownBy(() -> Fields.check(fields("b", "1", "a", "2"), true)).isInstanceOf(MalformedException.class);
        assertThatThrownBy(() -> Fields.check(fields("a", ""), false)).isInstanceOf(MalformedException.class);
    }

    private static byte[] fields(String... namesAndValues) {
        var out = new ByteWriter();
        Arrays.stream(namesAndValues).forEach(out::writeString);
        return out.toArray();
    }
}
