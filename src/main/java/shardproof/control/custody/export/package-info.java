/** The form in which a job's releases and obligations leave a service for a bundle, and come back from one. */
package shardproof.control.custody.export;
