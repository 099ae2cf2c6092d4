package dev.hawser.server.gateway.affinity;

import java.util.Arrays;

/**
 * Where a process's shares lie among all the cluster's, taken in the order of their names. The median and the quartiles describe
 * them, so a share that is opened from everywhere changes nothing.
 *
 * @param load what the process costs a gateway
 * @param position of the median share, from 0 to 1
 * @param width the fraction of all shares that the middle half of the process's shares is spread over
 */
public record Footprint(int load, double position, double width) {
    /** Takes the shares' places in the order of names, counted from 0. */
    public static Footprint of(int[] ordinals, int shareCount) {
        if (ordinals.length == 0) {
            return new Footprint(loadOf(0), 0, 1);
        }
        int[] sorted = ordinals.clone();
        Arrays.sort(sorted);
        int quarter = sorted.length / 4;
        int spread = sorted[sorted.length - 1 - quarter] - sorted[quarter] + 1;
        return new Footprint(
                loadOf(sorted.length), (sorted[sorted.length / 2] + 0.5) / shareCount, (double) spread / shareCount);
    }

    /** Returns the footprint of a process that has the same load, and gains nothing from any one gateway. */
    public Footprint scattered() {
        return new Footprint(load, 0, 1);
    }

    /** Shares are counted because they are known before the process has done anything, and do not swing as its traffic does. */
    public static int loadOf(int shares) {
        return 1 + shares;
    }
}
