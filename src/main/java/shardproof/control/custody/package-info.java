/** Protects rows once their source may be gone. It builds on verification, which knows nothing of it. */
package shardproof.control.custody;
