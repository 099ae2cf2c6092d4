package dev.hawser.kernel.bytes;

import static org.assertj.core.api.Assertions.assertThat;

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
}
