/**
 * The parts of the service that stand apart from a job's runs: what a job exports, what its certificates say, how its
 * shards are shown, and the removal of unused scratch and evidence.
 */
package shardproof.control.service;
