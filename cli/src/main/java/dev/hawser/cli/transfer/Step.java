package dev.hawser.cli.transfer;

import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;

/** A part of an import into one share that is in use. Its reads keep it from overwriting unasked what has been written since it was planned. */
interface Step {
    /** About so much goes into a step, or into one of the transactions that fill a closed share. */
    int BYTES = 256 << 10;

    /** What a commit takes for an object beside its key and value. */
    int BYTES_PER_OBJECT = 8;

    /** A key may be both read and written. */
    static long bytesOf(Change.Put put) {
        return 2L * put.key().length() + put.object().length + BYTES_PER_OBJECT;
    }

    String share();

    /** Returns the first key after those that it is about. A share's steps are in the order of their keys. */
    Key end();

    /** Returns how many bytes it takes in a commit at most. */
    long bytes();

    /** Returns how many reads and writes it takes at most. */
    long items();

    void write(ShareWriter writer);
}
