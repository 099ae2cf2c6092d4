/** The promises of docs/promises.md, each as a story about real server processes. */
package dev.hawser.torture.promises;
