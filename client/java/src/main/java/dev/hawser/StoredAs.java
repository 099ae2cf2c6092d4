package dev.hawser;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Keeps a field's stored name when its component is renamed, so that stored objects and old programs go on working.
 *
 * <pre>{@code
 * record Box(String number, @StoredAs("weightKg") int grossKg) {}
 * }</pre>
 *
 * An {@link Update} names the component. Other clients, the command line and the servers' indexes see the stored name.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.PARAMETER})
public @interface StoredAs {
    /** Returns the stored name. */
    String value();
}
