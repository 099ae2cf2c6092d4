package dev.hawser.kernel.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A varint is read by bytes near the end of its array, and elsewhere in one load, which may reach beyond the reader's end. */
class VarintTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 8, 9, 20})
    void everyLengthIsReadAlikeAndNeverBeyondTheEnd(int bytesBeyond) {
        var random = new SplittableRandom(bytesBeyond);
        for (int round = 0; round < 640; round++) {
            long value = random.nextLong() >> (round % Long.SIZE);
            byte[] encoded = new ByteWriter().writeSigned(value).toArray();
            byte[] array = Arrays.copyOf(encoded, encoded.length + bytesBeyond);
            Arrays.fill(array, encoded.length, array.length, (byte) random.nextInt());
            var whole = new ByteReader(array, 0, encoded.length);

            assertThat(whole.readSigned()).isEqualTo(value);
            assertThat(whole.remaining()).isZero();
            assertThatThrownBy(new ByteReader(array, 0, encoded.length - 1)::readSigned)
                    .isInstanceOf(MalformedException.class);

            var skipping = new ByteReader(array);
            skipping.skipVarint();
            assertThat(skipping.position()).isEqualTo(encoded.length);
            assertThatThrownBy(new ByteReader(array, 0, encoded.length - 1)::skipVarint)
                    .isInstanceOf(MalformedException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 8, 9, 20})
    void everyLengthIsWrittenAlikeAndSparesWhatLiesBehindIt(int bytesBeyond) {
        var random = new SplittableRandom(bytesBeyond);
        for (int round = 0; round < 640; round++) {
            long value = random.nextLong() >>> (round % Long.SIZE);
            var expected = new ByteWriter();
            long rest = value;
            for (; rest >>> 7 != 0; rest >>>= 7) {
                expected.writeByte((int) rest | 0x80);
            }
            byte[] array = new byte[expected.writeByte((int) rest).size() + bytesBeyond];
            random.nextBytes(array);
            int length = expected.size();
            expected.writeRaw(array, length, bytesBeyond);

            assertThat(ByteWriter.on(array).writeVarint(value).size()).isEqualTo(length);
            assertThat(array).isEqualTo(expected.toArray());
        }
    }
}
