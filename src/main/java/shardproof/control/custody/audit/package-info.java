/**
 * Audits: gathers what {@link shardproof.rules.custody.AuditRule} decides on, records the report, and shows it. A client
 * only starts an audit and prints its result.
 */
package shardproof.control.custody.audit;
