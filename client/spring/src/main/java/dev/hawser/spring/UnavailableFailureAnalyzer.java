package dev.hawser.spring;

import dev.hawser.UnavailableException;
import org.springframework.boot.diagnostics.AbstractFailureAnalyzer;
import org.springframework.boot.diagnostics.FailureAnalysis;

/** Explains a start that failed for want of a cluster, in place of a stack trace through every bean that needed it. */
final class UnavailableFailureAnalyzer extends AbstractFailureAnalyzer<UnavailableException> {
    @Override
    protected FailureAnalysis analyze(Throwable rootFailure, UnavailableException cause) {
        return new FailureAnalysis(
                "The Hawser cluster is not available. " + cause.getMessage(),
                "See that the property hawser.addresses names the cluster's servers, and run 'hawser status'. "
                        + "'hawser cluster up' starts a cluster on this machine, and in a test @AutoConfigureTestCluster does.",
                cause);
    }
}
