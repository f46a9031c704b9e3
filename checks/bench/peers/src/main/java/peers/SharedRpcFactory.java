package peers;

import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.impl.BoltRaftRpcFactory;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcClient;
import com.alipay.sofa.jraft.util.SPI;

/** Lets all JRaft groups share one connection to each other server, not one for each group. */
@SPI(priority = 10)
public final class SharedRpcFactory extends BoltRaftRpcFactory {
  private RpcClient shared;

  @Override
  public synchronized RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    if (!Boolean.parseBoolean(System.getProperty("peers.sharedConnections", "true"))) {
      return super.createRpcClient(helper);
    }
    if (shared == null) {
      shared =
          new BoltRpcClient(new com.alipay.remoting.rpc.RpcClient()) {
            private boolean started;

            @Override
            public synchronized boolean init(RpcOptions options) {
              if (!started) started = super.init(options);
              return started;
            }

            @Override
            public void shutdown() {
              // Other groups still use it; it ends with the process.
            }
          };
    }
    return shared;
  }
}
