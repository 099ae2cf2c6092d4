package dev.hawser.kernel.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** The loads of whole words must give what the plain ways give, at either end of an array and whatever lies beside the part. */
class BytesTest {
    private static final byte[] EDGES = {0, 1, 2, 0x7F, (byte) 0x80, (byte) 0x81, (byte) 0xFF};

    private final Random random = new Random(1);

    @Test
    void partsCompareAsTheLibraryComparesThem() {
        for (int i = 0; i < 200_000; i++) {
            byte[] one = edges(random.nextInt(i % 10 == 0 ? 100 : 20));
            byte[] other = Arrays.copyOf(one, random.nextInt(one.length + 10));
            if (other.length > 0 && random.nextBoolean()) {
                other[random.nextInt(other.length)] = edges(1)[0];
            }
            int from = random.nextInt(Math.min(one.length, other.length) + 1);
            int to = random.nextInt(from, one.length + 1);
            int otherTo = random.nextInt(from, other.length + 1);

            assertThat(Integer.signum(Bytes.compare(one, from, to, other, from, otherTo)))
                    .isEqualTo(Integer.signum(Arrays.compareUnsigned(one, from, to, other, from, otherTo)));
        }
    }

    @Test
    void anExtentIsWhatAReaderSkipsOrIsRefusedLikewise() {
        for (int i = 0; i < 50_000; i++) {
            byte[] array = edges(300);
            int position = random.nextInt(10);
            int limit = random.nextInt(position, random.nextBoolean() ? 14 : array.length + 1);
            var in = new ByteReader(array, position, limit - position);

            assertThat(outcomeOf(() -> Bytes.extentAt(array, position, limit))).isEqualTo(outcomeOf(() -> {
                int start = in.skipBytes();
                return Bytes.extent(start, in.position() - start);
            }));
        }
    }

    @Test
    void aNumberReadsTheSameWhateverFollowsIt() {
        for (int i = 0; i < 50_000; i++) {
            long number = random.nextLong() >> random.nextInt(Long.SIZE);
            int following = random.nextInt(10);
            var in = new ByteReader(new ByteWriter()
                    .writeSigned(number)
                    .writeRaw(edges(following))
                    .toArray());

            assertThat(in.readSigned()).isEqualTo(number);
            assertThat(in.remaining()).isEqualTo(following);
        }
    }

    private static Object outcomeOf(LongSupplier reading) {
        try {
            return reading.getAsLong();
        } catch (MalformedException refused) {
            return refused.toString();
        }
    }

    private byte[] edges(int length) {
        var bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = EDGES[random.nextInt(EDGES.length)];
        }
        return bytes;
    }
}
