package dev.hawser.kernel.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlainPartsTest {
    private static final Key A = Key.of("a");
    private static final Key B = Key.of("b".repeat(200));
    private static final Change PUT = new Change.Put(A, Fields.of("f", new byte[300]));
    private static final Change PATCH = new Change.Patch(A, Fields.of("f", new byte[3]));
    private static final Change DELETE = new Change.Delete(B);

    @Test
    void plainPartsSayWhatTheirDecodingWouldAndKeepNoLargePacketAlive() {
        List<Part> sent = List.of(
                new Part(3, List.of(A, B), List.of(), List.of(PUT, DELETE, PATCH)),
                Part.mentionOf(4),
                new Part(500, List.of(B), List.of(), List.of(PATCH)));
        byte[] encoded = new ByteWriter().writeList(sent, Part::write).toArray();
        ByteReader packet = new ByteWriter()
                .writeByte(9)
                .writeRaw(encoded)
                .writeBytes(new byte[5_000])
                .toSlice()
                .reader();
        packet.readByte();

        var parts = (PlainParts) PlainParts.read(packet);

        assertThat(packet.readBytes()).hasSize(5_000);
        assertThat(List.copyOf(parts))
                .usingRecursiveComparison()
                .withComparatorForType(Key::compareTo, Key.class)
                .isEqualTo(sent);
        assertThat(parts.encoded().array()).isEqualTo(encoded);
        assertThat(new ByteWriter().writeList(parts, Part::write).toArray()).isEqualTo(encoded);
        assertThat(parts.heldBytes()).isEqualTo(new Attempt(new TxId(1, 1, 1), 1, 0, 0, 0, sent).heldBytes());
        List<Key> keys = List.of(A, B, A, B, A, B, A);
        for (int item = 0; item < keys.size(); item++) {
            assertThat(parts.key(item)).isEqualTo(keys.get(item));
            assertThat(parts.hash(item)).isEqualTo(keys.get(item).hashCode());
        }
    }

    @Test
    void partsWhoseWritesMayNotBeTheirChangesAreDecoded() {
        for (Part part : List.of(
                new Part(1, List.of(KeyRange.ORDINARY), List.of(), List.of(PUT)),
                new Part(1, List.of(), List.of(new Guard.Presence(A, true)), List.of(PUT)),
                writing(List.of(new Write.PatchIfPresent(A, Fields.NONE))),
                writing(List.of(new Change.Add(A, 1))),
                writing(List.of(DELETE, DELETE)),
                writing(Collections.nCopies(33, PATCH)),
                writing(Collections.nCopies(30, PUT)))) {
            List<Part> parts = PlainParts.read(new ByteWriter()
                    .writeList(List.of(part), Part::write)
                    .toSlice()
                    .reader());

            assertThat(parts).isNotInstanceOf(PlainParts.class);
            assertThat(parts.get(0).writes()).hasSameSizeAs(part.writes());
        }
    }

    @Test
    void aPaddedLengthNeverReachesAnEntry() {
        for (byte[] padded : List.of(
                new byte[] {1, 1, 0, 0, 1, 1, -127, 0, 'a', 0}, new byte[] {1, 1, 0, 0, 1, 1, 1, 'a', -128, 0})) {
            List<Part> parts = PlainParts.read(new ByteReader(padded));

            assertThat(new ByteWriter().writeList(parts, Part::write).toArray())
                    .containsExactly(1, 1, 0, 0, 1, 1, 1, 'a', 0);
        }
    }

    private static Part writing(List<Write> writes) {
        return new Part(1, List.of(), List.of(), writes);
    }
}
