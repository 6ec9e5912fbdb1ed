/**
 * The leader. {@link shardproof.control.Coordinator} answers requests, and keeps a driver for each job. All of it runs on
 * one thread as chains of futures, and changes the ledger only through commands.
 *
 * <p>Data goes one way. A job's {@code tasks} make its {@code scans}, each {@code listing} holds the verdicts against the files,
 * {@code proof} looks for owed rows in the scans, and {@code release}, {@code erase}, {@code audit} and {@code verify} act on what
 * is found. Each of these packages uses only those that are named before it.
 */
package shardproof.control;
