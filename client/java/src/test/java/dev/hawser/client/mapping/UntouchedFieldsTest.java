package dev.hawser.client.mapping;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

@SuppressWarnings("UnusedMethod") // The code of these records is read, and never run.
class UntouchedFieldsTest {
    @Test
    void aRecordWithoutCodeTouchesNothing() {
        record Plain(long id, double tons, String port, boolean paid, byte kind) {}

        assertThat(untouchedIn(Plain.class)).containsExactly("id", "tons", "port", "paid", "kind");
    }

    @Test
    void checksTouchNothingHoweverTheyAreCompiled() {
        record Checked(long id, int row, String port, List<String> seals) {
            Checked {
                int sum = switch (row) {
                    case 1, 2, 3 -> 60;
                    default -> 61;
                };
                sum += 1_000;
                sum += switch (port) {
                    case "Oslo", "Kiel" -> 62;
                    default -> 63;
                };
                if (id > 5_000_000_000L * sum || seals.stream().anyMatch(seal -> seal.isEmpty())) {
                    throw new IllegalArgumentException("no box " + id);
                }
            }
        }

        assertThat(untouchedIn(Checked.class)).containsExactly("id", "row", "port", "seals");
    }

    @Test
    void anAssignmentInAnyBranchTouchesItsField() {
        record Derived(String status, long kg, int lifts, double tons, String port) {
            Derived {
                if (kg > 30_000) {
                    status = "HEAVY";
                    lifts++;
                    tons = 30;
                }
            }
        }

        assertThat(untouchedIn(Derived.class)).containsExactly("kg", "port");
    }

    @Test
    void soDoesAnotherArgumentOrAnAccessorOfItsOwn() {
        record Span(int from, int to, int kg, int shown) {
            Span(int from, int to, int kg, int shown) {
                this.from = from > to ? to : from;
                this.to = from;
                this.kg = kg;
                this.shown = shown;
            }

            @Override
            public int shown() {
                return kg;
            }
        }

        assertThat(untouchedIn(Span.class)).containsExactly("kg");
    }

    private static List<String> untouchedIn(Class<?> type) {
        return Objects.requireNonNull(Shape.of(type)).properties().stream()
                .filter(property -> UntouchedFields.has(type, property))
                .map(Shape.Property::name)
                .toList();
    }
}
