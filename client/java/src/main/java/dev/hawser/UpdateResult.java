package dev.hawser;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;

/**
 * The fields that an {@link Update} is {@linkplain Update#returning returning}. They are known once its transaction has committed, so return
 * this from the body, and read it afterwards. If the outcome is unknown, {@link Resolution.Committed#results} has them. Thread-safe.
 *
 * <p>Each method throws an {@link IllegalStateException} before the commit. The getters throw a {@link MappingException} for a field that
 * was not returned, is null, or has another type.
 */
public interface UpdateResult {
    /** Tells whether the field was returned, and is not null. */
    boolean has(String field);

    long getLong(String field);

    double getDouble(String field);

    BigDecimal getDecimal(String field);

    Instant getInstant(String field);

    Duration getDuration(String field);
}
