package dev.hawser.client.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Converters;
import dev.hawser.MappingException;
import dev.hawser.Required;
import dev.hawser.StoredAs;
import dev.hawser.Update;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Types that programs already have. */
class EverydayTypesTest {
    private static final Key KEY = Key.of("thing");

    static final class Truck {
        String plate = "";
        int axles;
    }

    record TruckFields(String plate, int axles) {}

    record NewTruck(String plate, int axles, String driver) {}

    static {
        Converters.register(Pattern.class, String.class, Pattern::pattern, Pattern::compile);
        Converters.register(
                Truck.class, TruckFields.class, truck -> new TruckFields(truck.plate, truck.axles), fields -> {
                    var truck = new Truck();
                    truck.plate = fields.plate();
                    truck.axles = fields.axles();
                    return truck;
                });
    }

    @Test
    void aConvertedValueIsStoredAsItsOtherForm() {
        record Rule(List<Pattern> numbers, Currency currency, Locale locale, URI source) {}
        record Texts(List<String> numbers, String currency, String locale, String source) {}
        var texts = new Texts(List.of("MSK.*"), "EUR", "nl-NL", "urn:tariff:7");

        Rule rule = readAs(Rule.class, texts);

        assertThat("MSKU1").matches(rule.numbers().get(0));
        assertThat(readAs(Texts.class, rule)).isEqualTo(texts);
        assertThatThrownBy(() -> readAs(Rule.class, new Texts(List.of("("), "EUR", "nl", "a")))
                .isInstanceOf(MappingException.class)
                .hasMessageContainingAll("Rule.numbers", "converter of Pattern");
        assertThatThrownBy(() -> readAs(Rule.class, new Texts(List.of(), "euro", "nl", "a")))
                .hasMessageContaining("Rule.currency");
    }

    @Test
    void aConvertedBeanKeepsUnknownFieldsOrThrowsAsARecordDoes() {
        ObjectMapper<Truck> trucks = ObjectMapper.of(Truck.class);
        ShareWriter share = shareWith(new NewTruck("AB-12", 2, "D7"));

        Truck truck = Objects.requireNonNull(trucks.get(share, KEY));
        truck.axles = 3;
        trucks.put(share, KEY, truck);
        trucks.update(share, KEY, Update.set("plate", "CD-34"));

        assertThat(ObjectMapper.of(NewTruck.class).get(share, KEY)).isEqualTo(new NewTruck("CD-34", 3, "D7"));
        assertThatThrownBy(() -> trucks.put(share, KEY, new Truck())).hasMessageContaining("driver");
    }

    @Test
    void aConverterCannotChangeTheFormOfAClassThatIsInUse() {
        record Code(String text) {}
        assertThat(readAs(Code.class, new Code("A"))).isEqualTo(new Code("A"));

        assertThatThrownBy(() -> Converters.register(Code.class, String.class, Code::text, Code::new))
                .hasMessageContaining("before its first use");
    }

    @Test
    void mapsAndSetsComeBackInTheOrderOfTheirKeys() {
        record Plain(Map<Integer, String> byWeight, Set<Long> limits) {}
        record Sorted(NavigableMap<Integer, String> byWeight, SortedSet<Long> limits) {}
        var written = new Plain(Map.of(50, "a", 100, "b", 200, "c", 1_000, "d", -7, "e"), Set.of(200L, 100L, -1L));

        assertThat(readAs(Plain.class, written).byWeight().keySet()).containsExactly(-7, 50, 100, 200, 1_000);
        assertThat(readAs(Plain.class, written).limits()).containsExactly(-1L, 100L, 200L);
        assertThat(readAs(Sorted.class, written).byWeight().floorKey(150)).isEqualTo(100);
        assertThat(readAs(Plain.class, readAs(Sorted.class, written))).isEqualTo(written);
        assertThatThrownBy(() -> encode(new Sorted(new TreeMap<>(Comparator.reverseOrder()), new TreeSet<>())))
                .hasMessageContaining("comparator");
    }

    @Test
    void aStoredNameCountsOnTheParameterOfARecordsConstructorToo() {
        record Before(int weightKg) {}
        record After(int grossKg) {
            After(@StoredAs("weightKg") int grossKg) {
                this.grossKg = Math.max(0, grossKg);
            }
        }

        assertThat(ObjectMapper.of(After.class).get(shareWith(new Before(21_000)), KEY))
                .isEqualTo(new After(21_000));
    }

    @Test
    void aRenamedFieldIsReadGuardedAndComputedUnderItsStoredName() {
        record Before(String number, int weightKg) {}
        record After(String number, @StoredAs("weightKg") int grossKg) {}
        ObjectMapper<After> renamed = ObjectMapper.of(After.class);
        ShareWriter share = shareWith(new Before("MSKU1", 21_000));

        renamed.update(share, KEY, Update.set("grossKg", 20_000).onlyIf("grossKg", 21_000));
        renamed.update(share, KEY, Update.add("grossKg", 5));

        assertThat(share.toPart(1).guards())
                .allMatch(guard -> guard.holdsFor(share.base().get(KEY)));
        assertThat(renamed.get(share, KEY)).isEqualTo(new After("MSKU1", 20_005));
        assertThat(share.peek(KEY)).isEqualTo(encode(new Before("MSKU1", 20_005)));
    }

    @Test
    void aRequiredFieldIsNeitherReadAsZeroNorWrittenAsNull() {
        record Loose(String number) {}
        record Strict(@Required String number, @Required int weightKg) {}
        ShareWriter share = shareWith(new Strict("MSKU1", 0));

        assertThat(ObjectMapper.of(Strict.class).get(share, KEY)).isEqualTo(new Strict("MSKU1", 0));
        assertThatThrownBy(() -> readAs(Strict.class, new Loose("MSKU1"))).hasMessageContaining("weightKg is required");
        assertThatThrownBy(() -> ObjectMapper.of(Strict.class).update(share, KEY, Update.set("number", null)))
                .hasMessageContaining("number is required");
    }

    record Ship(List<Bay> bays) {}

    record Bay(List<Ship> owners) {}

    @Test
    void aCycleIsNamedButARecordMayAppearTwice() {
        var bay = new Bay(new ArrayList<>());
        var ship = new Ship(List.of(bay, bay));
        assertThat(readAs(Ship.class, ship)).isEqualTo(ship);

        bay.owners().add(ship);

        assertThatThrownBy(() -> encode(ship))
                .isInstanceOf(MappingException.class)
                .hasMessageContainingAll("Bay", "cycle");
    }

    private static <T> T readAs(Class<T> type, Object record) {
        return ObjectMapper.of(type).decode(encode(record));
    }

    private static byte[] encode(Object record) {
        return ObjectMapper.forRecord(record).encode(record);
    }

    private static ShareWriter shareWith(Object record) {
        Pages objects = Pages.EMPTY.with(List.of(new Change.Put(KEY, encode(record))));
        return new ShareWriter(ShareCopy.of("yard", 0, objects), key -> {});
    }
}
