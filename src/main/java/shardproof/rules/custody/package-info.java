/**
 * What an archive owes once a source may be gone. The gate records an {@link shardproof.rules.custody.Obligation} before
 * it lets a source go, and only an {@link shardproof.rules.custody.Act} ends one. A job's {@link
 * shardproof.rules.custody.Custody} holds both. The ledger and bundles store these types, so their components' names
 * never change, and a new component must be optional.
 *
 * <p>The types and their stored fields use these short names:
 *
 * <ul>
 *   <li><i>Owed</i> rows are those that the archive must retain.
 *   <li>An <i>act</i> is an operator's signed override.
 *   <li>A <i>top-up</i> is an incremental verification of the rows that reached a shard after its release.
 *   <li>A <i>home</i> is the last verified location of an obligation's rows.
 *   <li>An <i>heir</i> is a successor digest: a later one whose rows were proved to include an obligation's.
 *   <li>A <i>remainder</i> is a successor digest from which erased rows have been subtracted.
 *   <li>A <i>blank</i> is a placeholder obligation, for a release that a restored ledger may have lost.
 *   <li>A <i>twin</i> is an identical copy of a file, a row or an erasure.
 * </ul>
 */
package shardproof.rules.custody;
