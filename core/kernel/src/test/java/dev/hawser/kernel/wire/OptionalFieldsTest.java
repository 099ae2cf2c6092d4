package dev.hawser.kernel.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.codegen.Wire.Family;
import dev.hawser.codegen.Wire.Kind;
import dev.hawser.codegen.Wire.Longer;
import dev.hawser.codegen.Wire.OptionalField;
import dev.hawser.codegen.Wire.Reader;
import dev.hawser.codegen.Wire.Whole;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.keys.Key;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two releases of one family of messages meet. The build generates the codecs of both. */
class OptionalFieldsTest {
    private static final Newer.Move FULL = new Newer.Move(7, "", 300, List.of("a", "b"), Key.of("k"));

    @Family(Reader.SERVER)
    sealed interface Older extends Message {
        @Kind(1)
        record Move(
                int share,
                @Longer(3) String label,
                @OptionalField(2) List<String> cranes) implements Older {}

        @Kind(2)
        record Relay(@Whole Move move, int via) implements Older {}

        @Override
        default void write(ByteWriter out) {
            OlderCodec.write(this, out);
        }
    }

    @Family(Reader.SERVER)
    sealed interface Newer extends Message {
        @Kind(1)
        record Move(
                int share,
                @Longer(3) String label,
                @OptionalField(1) long kilograms,
                @OptionalField(2) List<String> cranes,
                @OptionalField(9) @Nullable Key slot)
                implements Newer {}

        @Kind(2)
        record Relay(@Whole Move move, int via) implements Newer {}

        @Override
        default void write(ByteWriter out) {
            NewerCodec.write(this, out);
        }
    }

    @Test
    void anOlderReaderPassesOverWhatItDoesNotKnowAndReadsOn() {
        var packet = new ByteWriter();
        FULL.write(packet);
        new Newer.Relay(FULL, 5).write(packet);
        ByteReader in = packet.toSlice().reader();

        var known = new Older.Move(7, "", List.of("a", "b"));
        assertThat(OlderCodec.read(in)).isEqualTo(known);
        assertThat(OlderCodec.read(in)).isEqualTo(new Older.Relay(known, 5));
        assertThat(in.hasMore()).isFalse();
    }

    @Test
    void aNewerReaderFindsEmptyWhatAnOlderWriterLacks() {
        assertThat(readNewer(new Older.Move(7, "lift", List.of("a")).encode()))
                .isEqualTo(new Newer.Move(7, "lift", 0, List.of("a"), null));
        assertThat(readNewer(FULL.encode())).isEqualTo(FULL);
    }

    @Test
    void fieldsThatAreEmptyCostNoByte() {
        var without = new ByteWriter();
        NewerCodec.writeWithoutOptionalFields(FULL, without);

        assertThat(new Newer.Move(7, "", 0, List.of(), null).encode()).containsExactly(1, 7);
        assertThat(without.toArray()).containsExactly(1, 7);
    }

    @Test
    void theBytesAreThoseOfTheDocument() {
        assertThat(HexFormat.of().formatHex(FULL.encode()))
                .isEqualTo("ff10" + "0102ac02" + "02050201610162" + "090301016b" + "0107");
    }

    @Test
    void todaysMessagesPassOverTheFieldsOfALaterRelease() {
        String later = "ff03630105";

        assertThat(ToGateway.read(new ByteReader(unhex(later + "0307")))).isEqualTo(new ToGateway.Close(7));
        assertThat(ToProcess.read(new ByteReader(unhex(later + "2007")))).isEqualTo(new ToProcess.Done(7));
    }

    /** A second mark, a repeated tag, the tag 0, a field beyond the end, bytes left in a field, an empty one, and no message. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ff00ff000107",
                "ff060101050101050107",
                "ff030001050107",
                "ff030109050107",
                "ff04010205050107",
                "ff0201000107",
                "ff03010105"
            })
    void whatIsMalformedIsRefused(String bytes) {
        assertThatThrownBy(() -> readNewer(unhex(bytes))).isInstanceOf(MalformedException.class);
    }

    @Test
    void theFieldsAndTheirItemsCountAgainstThePacketsLimit() {
        byte[] message = new Older.Move(7, "", Collections.nCopies(9, "a")).encode();
        ByteReader enough = new ByteReader(message).limitItems(10);

        NewerCodec.read(enough);

        assertThat(enough.itemsAllowed()).isZero();
        assertThatThrownBy(() -> NewerCodec.read(new ByteReader(message).limitItems(9)))
                .hasMessageContaining("too many items");
    }

    private static Newer readNewer(byte[] bytes) {
        return NewerCodec.read(new ByteReader(bytes));
    }

    private static byte[] unhex(String text) {
        return HexFormat.of().parseHex(text);
    }
}
