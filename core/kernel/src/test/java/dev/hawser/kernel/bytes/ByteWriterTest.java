package dev.hawser.kernel.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ByteWriterTest {
    @Test
    void whatWasTakenIsNotSpoiledByTheNextUseEvenIfItFilledTheWriter() {
        var out = new ByteWriter(2);

        byte[] first = out.writeByte(1).writeByte(2).takeArray();
        byte[] second = out.writeByte(3).takeArray();

        assertThat(first).containsExactly(1, 2);
        assertThat(second).containsExactly(3);
    }

    @Test
    void aSmallFieldAfterAHugeOneDoesNotCopyItAgain() {
        var out = new ByteWriter().writeBytes(new byte[1 << 20]);
        byte[] before = out.array();

        assertThat(out.writeLong(1).array()).isSameAs(before);
    }

    @Test
    void aListThatIsPassedOnIsWrittenAsItCameAndWithoutItsNeighbours() {
        var in = new ByteReader(new byte[] {9, 2, 5, 6, 9});
        in.readByte();

        List<Integer> numbers = in.readListToPassOn(ByteReader::readInt);

        assertThat(numbers).isEqualTo(List.of(5, 6));
        assertThat(new ByteWriter().writeInts(numbers).toArray()).containsExactly(2, 5, 6);
    }

    @Test
    void aSmallListThatIsPassedOnDoesNotKeepALargePacketAlive() {
        byte[] packet = new ByteWriter()
                .writeInts(List.of(5, 6))
                .writeBytes(new byte[1_000])
                .toArray();

        var numbers = (DecodedList<Integer>) new ByteReader(packet).readListToPassOn(ByteReader::readInt);

        assertThat(numbers.encoded().array()).containsExactly(2, 5, 6);
    }
}
