package dev.hawser.bench.workload;

import java.util.concurrent.ThreadLocalRandom;

/** Bytes that cannot be compressed. They steer nothing, so they need not follow the seed. */
final class Payloads {
    private Payloads() {}

    static byte[] random(int length) {
        byte[] bytes = new byte[length];
        ThreadLocalRandom.current().nextBytes(bytes);
        return bytes;
    }
}
