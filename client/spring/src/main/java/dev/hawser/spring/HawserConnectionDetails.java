package dev.hawser.spring;

import dev.hawser.HawserBuilder;
import org.springframework.boot.autoconfigure.service.connection.ConnectionDetails;

/** Where the cluster is and how to log in to it. A bean of this type replaces those properties, as a test cluster does. */
@FunctionalInterface
public interface HawserConnectionDetails extends ConnectionDetails {
    /** Returns a new builder that has the addresses, and any trust and token. */
    HawserBuilder builder();
}
