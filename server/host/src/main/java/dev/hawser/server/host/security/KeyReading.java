package dev.hawser.server.host.security;

import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jose.util.JSONObjectUtils;
import dev.hawser.kernel.commit.Fingerprints;
import java.security.Key;
import java.text.ParseException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A key set as some gateway has read it, and the rule for which of two is newer. Running gateways measure ages on their monotonic clocks. Only
 * a wall clock tells the age of a set that was saved before a start, so that age may end the set's use, but never revives a key.
 *
 * @param withdrawn the digests of the keys that earlier sets had and this one lacks, the latest last
 * @param at when it was asked for, which for a saved set is only what a wall clock says
 * @param atLatest when it was read at the latest, whatever the wall clocks say
 */
record KeyReading(KeySet keys, List<String> withdrawn, boolean isSaved, Instant at, Instant atLatest) {
    static final KeyReading NONE = new KeyReading(KeySet.EMPTY, List.of(), true, Instant.EPOCH, Instant.EPOCH);

    /** A saved set serves for an hour, in which no provider withdraws so many. */
    private static final int MOST_WITHDRAWN = 256;

    /** Readers of a key set pass over members that they do not know. */
    private static final String WITHDRAWN = "withdrawn";

    static List<String> withdrawnIn(String text) throws ParseException {
        return Objects.requireNonNullElse(
                JSONObjectUtils.getStringList(JSONObjectUtils.parse(text), WITHDRAWN), List.of());
    }

    /** Returns a fetched set as it is saved and sent. */
    String text() {
        try {
            Map<String, Object> set = JSONObjectUtils.parse(keys.text());
            set.put(WITHDRAWN, withdrawn);
            return JSONObjectUtils.toJSONString(set);
        } catch (ParseException impossible) {
            throw new IllegalStateException("it has been parsed before", impossible);
        }
    }

    boolean isNone() {
        return keys.text().isEmpty();
    }

    /** Returns what counts once another gateway has offered its reading. One from before the given time no longer serves. */
    KeyReading orNewer(KeyReading offered, Instant oldestThatServes) {
        if (isNone() || offered.isMeasuredAfter(this)) {
            return offered.after(this);
        } else if (isMeasuredAfter(offered)) {
            return after(offered);
        }
        boolean isOutdated = hasAnyOf(offered.withdrawn);
        if (isOutdated != offered.hasAnyOf(withdrawn)) {
            return isOutdated ? offered.after(this) : after(offered);
        } else if (isOutdated && isSaved && offered.isSaved) {
            // The provider has gone back to a key, and nothing tells which of the two it has now.
            KeySet undisputed = keys.without(key -> offered.withdrawn.contains(digestOf(key)));
            return new KeyReading(undisputed, withdrawn, true, at, atLatest).inheriting(offered.withdrawn, at);
        } else if (!isSaved && !offered.isSaved) {
            return at.isAfter(offered.at) ? after(offered) : offered.after(this);
        }
        // Nothing proves either newer, so saved keys replace only those that no longer serve.
        boolean serves = !at.isBefore(oldestThatServes);
        boolean offeredServes = !offered.at.isBefore(oldestThatServes);
        return (serves == offeredServes ? offered.isSaved : serves)
                ? inheriting(offered.withdrawn, at)
                : offered.inheriting(withdrawn, offered.at);
    }

    /** Takes a reading that is known to be older, whose other keys have therefore been withdrawn. */
    KeyReading after(KeyReading older) {
        List<String> gone = new ArrayList<>(older.withdrawn);
        gone.addAll(older.digests());
        return inheriting(gone, isSaved && !older.isSaved && older.at.isAfter(at) ? older.at : at);
    }

    private KeyReading inheriting(List<String> gone, Instant readAt) {
        Set<String> all = new LinkedHashSet<>(gone);
        withdrawn.forEach(all::remove);
        all.addAll(withdrawn);
        digests().forEach(all::remove);
        List<String> latest =
                all.stream().skip(Math.max(0, all.size() - MOST_WITHDRAWN)).toList();
        return new KeyReading(keys, latest, isSaved, readAt, atLatest);
    }

    private boolean isMeasuredAfter(KeyReading other) {
        return !isSaved && at.isAfter(other.atLatest);
    }

    private boolean hasAnyOf(List<String> digests) {
        return !Collections.disjoint(digests(), digests);
    }

    private List<String> digests() {
        return keys.all().stream().map(KeyReading::digestOf).sorted().toList();
    }

    private static String digestOf(Key key) {
        return Base64URL.encode(Fingerprints.sha256().digest(key.getEncoded())).toString();
    }
}
