/** Makes and serves the lists of every offending key, which have no cap. */
package shardproof.control.offenders;
