package dev.understudy.env;

/**
 * What shows that two processes share a machine, whatever names they were given. Each sign is a
 * hash, or 0 if it is unknown.
 *
 * @param address what the process's host name resolves to
 * @param kernelBoot the id of the running kernel's boot, which its containers share
 */
public record MachineSigns(int address, int kernelBoot) {
  public static final MachineSigns UNKNOWN = new MachineSigns(0, 0);
}
